"""The scheduler's endpoints for revoked certificates."""

import asyncio
import math
import time

from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.host_lists import format_host_list
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.resources import NodeSelection
from nodelease.protocol.revocations import CertificateRevocation, MachineSelection
from nodelease.scheduler.api.call import Call
from nodelease.scheduler.api.upgrade_checks import require_feature


async def revoke_certificates(call: Call, body: MachineSelection) -> CertificateRevocation:
    """Refuse the present certificates of these agents and service hosts, and drain their nodes."""
    require_feature(call, "the revocation of a certificate")
    ledger, config = call.scheduler.ledger, call.replica.config
    names = [validate_name("names", name) for name in dict.fromkeys(body.names)]
    head_names = {*(member.name for member in config.store), *(replica.name for replica in config.scheduler)}
    for name in head_names.intersection(names).difference(ledger.nodes, ledger.service_hosts):
        raise InvalidInputError(
            f"{name!r} is a scheduler or a store member, whose certificate only `site rotate` revokes"
        )
    revocation = CertificateRevocation(
        names,
        math.floor(time.time()) + 1.0,  # The times in a certificate are whole seconds.
        [name for name in names if name in ledger.nodes],
        [name for name in names if name in ledger.service_hosts],
    )
    if revocation.drained_nodes:  # So that their pilots leave them, whatever a new leader has read yet.
        selection = NodeSelection(
            nodes=revocation.drained_nodes, grace_s=0.0, reason="its certificate is revoked"
        )
        call.scheduler.drain_nodes(selection, call.now_s)
    ledger.record_event("certificate_revoked", None, detail=format_host_list(names))
    await call.leader.wait_for_commit()
    await call.replica.certificate_revocations.add_revocation(revocation)
    await asyncio.sleep(revocation.time - time.time())  # A certificate from after the answer is valid.
    return revocation


async def list_revocations(call: Call) -> list[CertificateRevocation]:
    return await call.replica.certificate_revocations.list_revocations()
