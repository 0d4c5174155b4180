"""Urgent requests that share one HTTP call, because a TLS handshake costs more than a small request.

The call's body is a JSON array of the bodies of `URGENT_PATH`, and its query applies to each. The response
has one line for each request, as soon as that is answered.
"""

from msgspec import Raw, Struct, field

URGENT_PATH = "/v1/urgent"
BATCH_PATH = "/v1/urgent/batch"
BATCH_CONTENT_TYPE = "application/x-ndjson"
MAX_BATCH_COUNT = 128
MAX_BATCH_BYTES = 2**20


class BatchAnswer(Struct, omit_defaults=True):
    """The HTTP response that the request would have got alone."""

    index: int
    status: int
    body: Raw = field(default_factory=lambda: Raw(b"null"))  # A JSON schema cannot state this default.
    location: str | None = None
