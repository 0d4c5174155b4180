"""Messages between the scheduler and a service host, which runs pilot processes.

The first and the last message of a pilot process are here too, so that agents need not load allocation.py.
"""

from nodelease.protocol.limits import ShortText
from nodelease.protocol.message import ClockWitness, LeaderAnnouncement, Message, Part

# With it, a pilot's process completes its imports, and then reads one packet from its standard input: its
# further arguments as JSON, with its new standard input and its log as descriptors.
SPARE_OPTION = "--spare"


class PilotProcess(Part, frozen=True):
    name: str
    incarnation: int


class PilotHello(Message):
    """The first message to every replica."""

    name: str
    incarnation: int
    endpoint: ShortText  # "https://host:port" of the task API.
    witness: ClockWitness | None = None


class PilotFenced(Message):
    """This incarnation is replaced or no longer needed, and exits."""


class ServiceHello(Message):
    """The first message to every replica. No pilot process outlives the `boot_id` that started it."""

    boot_id: ShortText
    witness: ClockWitness | None = None
    feature_level: int = 0  # The host's `FEATURE_LEVEL`.


class RunPilots(Message):
    """The incarnations that should run on the host with `boot_id`. It starts each at most once.

    A running incarnation that is not listed exits by itself when it learns that it is fenced. The host
    kills it after `outage_limit_s`.
    """

    boot_id: str
    pilots: list[PilotProcess]


class ServiceReport(Message):
    """Answers `LeaderAnnouncement` and `RunPilots`; also sent on each exit and as a heartbeat."""

    running: list[PilotProcess]
    exited: list[PilotProcess]  # Listed in the latest `RunPilots`, and proven dead.


ServiceToScheduler = ServiceHello | ServiceReport
SchedulerToService = LeaderAnnouncement | RunPilots
