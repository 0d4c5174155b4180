"""The files of the store's own certificate authority."""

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
