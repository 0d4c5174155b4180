"""The scheduler's endpoints for reservations."""

import msgspec

from nodelease.protocol.errors import NotFoundError
from nodelease.protocol.limits import validate_labels
from nodelease.protocol.resources import Reservation, ReservationSpec
from nodelease.scheduler.api.call import Call


async def create_reservation(call: Call, body: ReservationSpec) -> Reservation:
    if receipt := call.find_receipt():
        return msgspec.json.decode(receipt.result, type=Reservation)
    validate_labels(body.labels)
    reservation = call.scheduler.create_reservation(body, call.view.unix_offset_s, call.now_s)
    call.save_receipt(reservation)
    return reservation


async def list_reservations(call: Call) -> list[Reservation]:
    """Every user sees all of them, because they explain the refusals of others."""
    return call.view.list_reservations()


async def delete_reservation(call: Call, name: str) -> Reservation:
    if receipt := call.find_receipt():
        return msgspec.json.decode(receipt.result, type=Reservation)
    for reservation in call.view.list_reservations():
        if reservation.name == name:
            call.scheduler.delete_reservation(name, call.now_s)
            call.save_receipt(reservation)
            return reservation
    raise NotFoundError(f"reservation {name!r} does not exist")
