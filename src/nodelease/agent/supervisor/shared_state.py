"""What the containments of one supervisor share. None of it comes from an owner."""

import signal
import socket
import threading

from nodelease import linux
from nodelease.agent.containment.cgroups import SupervisorCgroup
from nodelease.agent.containment.settings import ContainmentSettings
from nodelease.agent.output.staging import StagingDirectory
from nodelease.agent.supervisor.child_calls import capture_signal_state
from nodelease.agent.supervisor.descriptor_limit import raise_descriptor_limit
from nodelease.agent.supervisor.namespaces import SupervisorNamespaces
from nodelease.agent.supervisor.process_creation import require_close_range
from nodelease.launch.oom_kills import SharedOomKills


class SharedState:
    """Create it before the supervisor's first thread."""

    def __init__(self, settings: ContainmentSettings, keeper_socket: socket.socket) -> None:
        self.settings = settings
        self.keeper_socket = keeper_socket
        self.cgroup = None if settings.cgroups is None else SupervisorCgroup(settings.cgroups)
        self.oom_kills = SharedOomKills()
        self.staging = StagingDirectory(settings.spool.run_directory)
        self.namespaces = SupervisorNamespaces(settings.namespaces)
        self.command_descriptor_limits = raise_descriptor_limit()
        # Held while the process has the tag and the cgroup that a command inherits, and by the creation
        # of a containment, which must not get them.
        self.inheritance_lock = threading.Lock()
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # With SIG_IGN the kernel would discard exit codes.
        require_close_range()
        capture_signal_state()
        signal.pthread_sigmask(signal.SIG_BLOCK, (signal.SIGCHLD,))
        self.sigchld_descriptor = linux.open_signalfd(signal.SIGCHLD)  # Only the open containment reads it.
