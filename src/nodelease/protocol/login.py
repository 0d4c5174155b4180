"""The exchange of a MUNGE credential for a short-lived token."""

from typing import Annotated, Literal

from msgspec import Meta

from nodelease.protocol.resources import PositiveDuration, Spec


class LoginPayload(Spec, frozen=True, kw_only=True):
    """The payload of the credential, as JSON. Whoever intercepts the credential still lacks the secret."""

    purpose: Literal["nodelease-login"]
    sha256: Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]  # Of the new token's secret.
    authorities: list[str]  # The SHA-256 digests of the site's CA certificates, in DER form.
    lifetime_s: PositiveDuration | None = None  # At most the site's, which is the default.


class LoginRequest(Spec, frozen=True, kw_only=True):
    credential: Annotated[str, Meta(min_length=1, max_length=8192, pattern=r"\A[!-~]+\s*\Z")]
