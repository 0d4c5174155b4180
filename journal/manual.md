# The shape of the manual

## The problem

The manual had 49,000 words on 28 pages. A workflow owner had no page to start from, the same rule often stood on three pages,
and the performance page mixed runs of four releases. Earlier attempts to keep it short had compressed sentences instead of
dropping topics, which made several passages unreadable.

## Options

| Option | Result |
| --- | --- |
| Shorten each page in place | Not tried again. It is how the compressed passages arose |
| Generate the reference from `--help` and OpenAPI | Rejected. It adds about 5,000 words that the installed program prints anyway, and a build step |
| A page for each role, and a reference that has only what the program cannot tell | Chosen |

## Where the rest went

| Content | Now |
| --- | --- |
| Tables of options, SDK methods, HTTP endpoints and metrics | `--help`, `help(Client)`, the OpenAPI documents and `/metrics` |
| Tables of messages, and stored formats | The types in `protocol/`, and the module that writes each format |
| The callbacks of `Allocation`, the worker protocol, the gateways' forwarding | Docstrings |
| The test tools and the benchmarks' definitions | `tests/README.md` and `benchmarks/README.md` |
| Figures of earlier commits | [earlier-measurements.md](earlier-measurements.md) |

The cost is that the manual no longer states every tuning constant, such as the percentile by which a pilot predicts a duration.
Those stand in the code beside their use, where they cannot become stale.
