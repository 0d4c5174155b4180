"""Bearer tokens. The client generates the secret, and only its SHA-256 digest is stored."""

import hashlib
from typing import Annotated, Literal

from msgspec import Meta, Struct

from nodelease.protocol.resources import NodeCount, PositiveDuration, Role, Spec

LOGIN_PATH = "/v1/login"
TOKEN_PREFIX = "tokens/"  # Of the store's keys, which end with the digest.
REVOCATION_DIRECTORY_NAME = ".revoked-tokens-v1"  # In `output_directory`: a `TokenRecord` by digest.
TOKEN_ID_LENGTH = 16  # A token's id is this prefix of its digest.
DEFAULT_LIFETIME_S = 365 * 86400.0
EXPIRY_WARNING_PERIOD_S = 14 * 86400.0


class TokenSpec(Spec, frozen=True, kw_only=True):
    sha256: Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
    user: str
    role: Role
    urgent_node_quota: NodeCount | None = None
    lifetime_s: PositiveDuration = DEFAULT_LIFETIME_S


class Token(Struct, frozen=True, kw_only=True):
    id: str
    user: str
    role: Role
    urgent_node_quota: int | None
    create_time: float
    has_default_quota: bool = False  # See `Principal`.
    lifetime_s: float | None = None  # Absent in a record, or a server's answer, from before 0.4.0.
    is_login: bool = False  # From `nodelease login`. Its record is deleted after its expiry.

    @property
    def expiry_time(self) -> float | None:
        return None if self.lifetime_s is None else self.create_time + self.lifetime_s


class TokenRecord(Struct, frozen=True):
    """The stored form of a token."""

    version: Literal[1]
    token: Token
    is_revoked: bool = False


def hash_token(secret: str) -> str:
    return hashlib.sha256(secret.encode(errors="surrogateescape")).hexdigest()
