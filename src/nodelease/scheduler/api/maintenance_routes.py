"""The scheduler's endpoints for maintenance windows."""

import msgspec

from nodelease.protocol.maintenance import MaintenanceSpec, MaintenanceWindow
from nodelease.scheduler import maintenance
from nodelease.scheduler.api.call import Call
from nodelease.scheduler.api.upgrade_checks import require_feature


async def create_maintenance(call: Call, body: MaintenanceSpec) -> MaintenanceWindow:
    if receipt := call.find_receipt():
        return msgspec.json.decode(receipt.result, type=MaintenanceWindow)
    require_feature(call, "a maintenance window")
    unix_offset_s = call.view.unix_offset_s
    record = call.scheduler.create_maintenance(body, unix_offset_s, call.now_s)
    call.save_receipt(window := maintenance.build_window(call.scheduler.ledger, record, unix_offset_s))
    return window


async def list_maintenance(call: Call) -> list[MaintenanceWindow]:
    """Every user sees all windows, because they explain planned starts and refusals."""
    ledger, unix_offset_s = call.scheduler.ledger, call.view.unix_offset_s
    records = sorted(ledger.maintenance.values(), key=lambda record: record.start_time_s)
    return [maintenance.build_window(ledger, record, unix_offset_s) for record in records]


async def delete_maintenance(call: Call, name: str) -> MaintenanceWindow:
    if receipt := call.find_receipt():
        return msgspec.json.decode(receipt.result, type=MaintenanceWindow)
    record = call.scheduler.delete_maintenance(name, call.now_s)
    window = maintenance.build_window(call.scheduler.ledger, record, call.view.unix_offset_s)
    call.save_receipt(window)
    return window
