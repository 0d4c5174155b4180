"""The oracle. It is written from the promises to users, and imports nothing from `nodelease.scheduler`."""

from tests.planner.checks.charges import ChargeCheck
from tests.planner.checks.idleness import IdlenessCheck
from tests.planner.checks.kills import KillCheck
from tests.planner.checks.maintenance import MaintenanceCheck
from tests.planner.checks.ownership import OwnershipCheck
from tests.planner.checks.planned_starts import PlannedStartCheck
from tests.planner.checks.requests import RequestCheck
from tests.planner.checks.urgent_work import UrgentWorkCheck


def create_checks(state):
    check_types = (
        OwnershipCheck,
        RequestCheck,
        KillCheck,
        PlannedStartCheck,
        IdlenessCheck,
        MaintenanceCheck,
        UrgentWorkCheck,
        ChargeCheck,
    )
    return [check_type(state) for check_type in check_types]
