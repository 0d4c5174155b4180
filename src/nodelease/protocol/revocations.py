"""Revocations of the certificates of compute nodes and service hosts."""

from collections.abc import Iterable
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from nodelease.protocol.resources import Spec

CERTIFICATE_REVOCATION_PREFIX = "revoked-certificates/"  # Of the store's keys.
CERTIFICATE_REVOCATION_DIRECTORY_NAME = ".revoked-certificates-v1"  # In `output_directory`, with copies.
BACKDATING_S = 30 * 86400.0  # A certificate stays valid when the wall clock steps back.


class MachineSelection(Spec, frozen=True, kw_only=True):
    names: Annotated[list[str], Meta(min_length=1, max_length=5000)]


class CertificateRevocation(Struct, frozen=True):
    """Of each certificate of the agents and service hosts `names` that was issued before `time`."""

    names: list[str]
    time: float
    drained_nodes: list[str] = []  # Those of `names` that were registered, as are the next.
    service_hosts: list[str] = []


def decode_revocations(values: Iterable[bytes]) -> list[CertificateRevocation]:
    """Return the oldest first."""
    revocations = [msgspec.json.decode(value, type=CertificateRevocation) for value in values]
    return sorted(revocations, key=lambda revocation: revocation.time)


def compute_validity_limits(revocations: list[CertificateRevocation]) -> dict[str, float]:
    """Return the earliest start of validity that a certificate of each name may have."""
    return {name: revocation.time - BACKDATING_S for revocation in revocations for name in revocation.names}
