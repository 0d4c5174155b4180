"""The client configuration, and where it is found."""

import hashlib
import os
from pathlib import Path
from typing import Annotated
from urllib.parse import urlsplit

import msgspec
from msgspec import Meta, Struct

from nodelease.config import Seconds, Section, load_toml
from nodelease.protocol.errors import InvalidInputError

CONFIG_VARIABLE = "NODELEASE_CONFIG"


class ClientConfig(Section, frozen=True, kw_only=True):
    endpoints: Annotated[list[str], Meta(min_length=1)]  # "https://host:port" of each scheduler replica.
    token: str = ""  # Default: that of the latest `nodelease login`.
    munge_socket: str | None = None  # For a login. Default: that of the MUNGE library.
    ca_file: str | None = None  # Default: the authorities of the operating system.
    timeout_s: Seconds = 30.0  # A call is retried for this long; it outlasts a pilot's failover.

    def __post_init__(self) -> None:
        for endpoint in self.endpoints:
            url = urlsplit(endpoint.strip())
            if url.scheme != "https" or not url.hostname or url.port == 0 or url.path.strip("/"):
                raise ValueError(f"endpoints contains {endpoint!r}; expected https://HOST:PORT")
        if self.token and not (
            self.token.strip() and self.token.isascii() and self.token.strip().isprintable()
        ):
            raise ValueError("token is empty or has characters that are not printable ASCII")


class LoginConfig(ClientConfig, frozen=True, kw_only=True):
    """With the token of a saved login."""

    expiry_time: float


class SavedLogin(Struct):
    token: str
    expiry_time: float
    munge_socket: str | None


def get_default_state_directory() -> Path:
    """Return the state directory of the default local cluster."""
    state_home = os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state"
    return Path(state_home, "nodelease", "local")


def get_login_path(config: ClientConfig) -> Path:
    """A token is sent only to the endpoints that have issued it."""
    name = hashlib.sha256(ascii(sorted(config.endpoints)).encode()).hexdigest()[:16]
    return get_default_state_directory().with_name("logins") / name


def find_client_config(path: str | os.PathLike[str] | None = None) -> Path:
    """Return `path`, else the file in `NODELEASE_CONFIG`, else that of the default local cluster."""
    path = path or os.environ.get(CONFIG_VARIABLE)
    if not path:
        path = get_default_state_directory() / "client.toml"
        if not path.exists():
            raise InvalidInputError(
                f"no cluster is configured: --config and {CONFIG_VARIABLE} are not set, and {path} does not "
                "exist; set one of them, or run `nodelease local up`"
            )
    return Path(os.path.expanduser(path))


def load_client_config(path: str | os.PathLike[str] | None = None) -> ClientConfig:
    config = load_toml(path := find_client_config(path), ClientConfig)
    if config.token:
        return config
    try:
        saved = msgspec.json.decode(get_login_path(config).read_bytes(), type=SavedLogin)
    except (OSError, msgspec.DecodeError) as error:
        cause = (
            "" if isinstance(error, FileNotFoundError) else f", and the saved login is unreadable ({error})"
        )
        raise InvalidInputError(
            f"configuration file {path} has no `token`{cause}; run `nodelease login`"
        ) from None
    return LoginConfig(**msgspec.structs.asdict(config) | msgspec.structs.asdict(saved))
