"""The files of the store's own certificate authority."""

import os
from pathlib import Path
from typing import NamedTuple

from nodelease.config import SiteConfig
from nodelease.protocol.errors import InvalidInputError


class Credentials(NamedTuple):
    authority_path: Path
    certificate_path: Path  # The certificate and its key.


def find_credentials(config: SiteConfig, name: str) -> Credentials:
    credentials = Credentials(
        Path(config.tls_directory, "store-ca.pem"), Path(config.tls_directory, "store", f"{name}.pem")
    )
    for path in credentials:
        try:
            path.open("rb").close()
        except OSError as error:
            raise InvalidInputError(f"cannot read the store credentials of {name=}: {error}") from None
    return credentials


def find_certificate_name(config: SiteConfig) -> str:
    """Return the name of a store certificate that this user can read. All grant the same access."""
    directory = Path(config.tls_directory, "store")
    for path in sorted(directory.glob("*.pem")):
        if os.access(path, os.R_OK):
            return path.stem
    raise InvalidInputError(f"{directory} has no readable certificate; run this on a store member's machine")
