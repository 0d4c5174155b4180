# A dashboard that answers questions

## Problem

Tried in a browser as a new user would, the page of 0.3.1 was a live picture with nothing to click, and nine of its
answers were wrong. Most had one of three causes.

| Cause | Examples |
| --- | --- |
| A figure was shown as something that it is not | The estimate under "Lost slot-s", 1,309 for a request that killed nothing. The last report of a dead pilot under "Running tasks". A total over all pilots above a table of those that have not ended |
| The page kept state in variables and replaced its elements every second | The chart and the colours were lost at a reload, a label was written only by a pointer event, and no text could be selected |
| Errors had no state of their own | `fetch` throws before it sends if a header has a character outside Latin-1, so a curly quote was stored, never got its 401, and never reached the form again |

The one browser test checked that markup stays text and that a failover is survived. It asserted no figure.

## Rendering

| Option | Result |
| --- | --- |
| Preact or lit with a vendored file | Not tried. The repository holds no fetched code, and a wheel cannot depend on npm |
| A PyPI package that ships such a library | Not tried. It would add a dependency to every agent for one function, the keyed update of elements |
| Replace all children, as before | Loses the selection and the focus every second |
| **Build the page anew, and patch the document with it** | 70 lines in `dom.js`. Rows are keyed, so a new row above a selection leaves it alone |

A page is a synchronous function of cached answers. The first design was an `async` function for each page, but a pilot
without a process holds a call for 4 s, and that would have delayed the warning about that very pilot. Now
`readResource` returns what is known and starts a refresh, and every answer renders the page again.

## Reaching the leader and the pilots

A browser drops `Authorization` at a redirect to another origin, and pilots listen on ports that change. So each
replica has a gateway for GET, which follows the redirects. The alternative, CORS on every API server and a page that
finds leaders itself, would repeat the SDK's session in JavaScript, and would not work through one SSH tunnel. The cost
is a second TLS hop, on the leader itself if the page was opened there.

When its replica dies, the page uses another's gateway, which allows any origin: the token is no cookie, so another
site has nothing to send. The gateway authenticates by itself, because a 401 from the middleware would lack the CORS
header and look like a dead replica. This works only in a browser that trusts the authority. The test imports `ca.pem`
into an NSS database, after it has checked that the same browser refuses the page without it.

## The measured loss

| Option | Why not |
| --- | --- |
| The difference of the victims' `killed_slot_s` across the handoff | Wrong as soon as two requests overlap, or a node is lost meanwhile |
| The reclaim tells the pilot the request's id | With a grace of 0 the pilot never sees a reclaim: the node is fenced in the same step |
| Compute it from the last `NodeCost` at the fence | Up to a second old, and it counts tasks that finish in the notice period. That is another estimate |
| **The pilot reports each ended grant's loss, and the leader remembers for whom it fenced that grant** | Chosen |

The attribution is in memory only. Storing it would add an entry for each node to the commit of a handoff. A stored
counter of unreported victims keeps the answer true instead: after a failover in that second, it reads "at least".
In one run on 36 nodes, a request for 6 lost 19 slot-seconds where the estimate, which includes idle slots, was 43.

## Steps

A step goes directly to the nodes, so the scheduler knew nothing about it. Recording each would put the leader on the path
of a script that starts thousands. The step server now sends its agent a count at most once a second, and the next heartbeat
carries it. So the page shows where steps run, but neither their commands nor those that have ended.

## The chart

Samples in the leader's memory would be lost at each failover, which is when people look. A replay of the event log
would survive that, but costs the leader a pass over 10,000 events for each viewer, and cannot know when nobody could
be reached. The tab keeps its own samples in `sessionStorage`, as periods of equal counts. So a new tab starts with an
empty chart, and the pages of requests, nodes and events answer what happened before.

## 100,000 nodes

A row of the overview is about 42 bytes, so such a map is 4.2 MB, which 0.3.1 built and sent every second. The tables now
poll an overview without rows. The rows live for a second for each 20,000, and the gateway compresses them.

The first screenshots of a mock of that size showed two faults. An urgent request for 300 nodes was a line of one
pixel, so such nodes and quarantined ones get a mark of four. A phone's pixel ratio of 1.5 drew seams between the cells.
Cells of one pixel cannot be hit, so a tap zooms in by 16, and the third tap selects a node.

## Certificates and tokens

Apple's systems reject a server certificate that is valid for more than 825 days, also under an imported authority
(support.apple.com/103769). The 30 days of backdating count. Only a scheduler's certificate is shortened, because
browsers see no other, and renewing three is less work than renewing every agent's. Safari itself was not available to test.

An expired token of a beamline fails its trigger at the worst time. So the default lifetime is a year, and `status`, the
page and an alert warn 14 days ahead. Stored tokens first got that year too, counted from their creation. The test of a
token of 0.2.0 then failed, rightly: an upgrade must not lock a beamline out. They now never expire. There is no command to extend one: a read followed by a write could undo a
concurrent revocation, and replacing the secret is the purpose of the expiry.

## A mistake

The metrics first looked a request up by its id, and caught `NotFoundError`. When ids became per user, that lookup could
also raise `ConflictError` and `ExpiredError`, and an exception in that task ends the replica. No test showed it; reading
the new lookup did. The metrics now read the run by its owner, which cannot fail.
