"""Site hooks: commands that prepare an empty node for its next owner."""

import asyncio
import contextlib
import itertools
import logging
import os
import signal
import subprocess
from collections.abc import Callable, Sequence

from nodelease.agent.containment.process_table import send_signal
from nodelease.agent.effects import RunHooks
from nodelease.agent.process_tags import read_tags, set_attempt_tag, set_daemon_tag
from nodelease.agent.succession import wait_until_readable
from nodelease.config import BaseHook, Hook
from nodelease.linux import bind_to_parent, create_memory_file, list_children, open_pidfd
from nodelease.protocol.shell import create_shell_command

OUTPUT_TAIL_BYTES = 2048  # Of a failed hook, for the log.
MAX_DETAIL_LENGTH = 200  # Of its last line, for the node's report.

_logger = logging.getLogger(__name__)


class HookRunner:
    def __init__(self, hooks: Sequence[Hook], node_name: str, daemon_tag: int) -> None:
        self._hooks, self._node_name, self._daemon_tag = hooks, node_name, daemon_tag
        self._attempt_tags = itertools.count(daemon_tag - 1, -1)  # Above those of tasks.
        self._has_changed = asyncio.Event()

    def set_hooks(self, hooks: Sequence[Hook]) -> None:
        """A hook that is running ends first. One that has failed is replaced, or repeated, at once."""
        self._hooks = hooks
        self._has_changed.set()

    async def run_hooks(self, request: RunHooks, on_result: Callable[[str | None], None]) -> None:
        """Run each hook in order until it succeeds. `on_result` gets each failure's cause, and then None."""
        variables = {
            "NODELEASE_FORMER_OWNER": request.former_owner,
            "NODELEASE_FORMER_USER": request.former_user,
        }
        passed_hooks: list[Hook] = []
        while hook := next((hook for hook in self._hooks if hook not in passed_hooks), None):
            self._has_changed.clear()
            if await self.run_hook(hook, variables, on_result):
                passed_hooks.append(hook)
                continue
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(hook.retry_interval_s):
                    await self._has_changed.wait()
        on_result(None)

    async def run_hook(
        self, hook: BaseHook, variables: dict[str, str], on_failure: Callable[[str], None]
    ) -> bool:
        """Return whether `hook` succeeded, once each of its processes has exited."""
        environment = os.environ | variables | {"NODELEASE_NODE": self._node_name}
        async with contextlib.AsyncExitStack() as stack:
            output = ""
            try:
                output_descriptor = create_memory_file("hook-output")
                stack.callback(os.close, output_descriptor)
                attempt_tag = next(self._attempt_tags)
                process = self._start_process(hook, environment, output_descriptor, attempt_tag)
                stack.push_async_callback(_kill_orphans, (attempt_tag, self._daemon_tag))
                # A failure is reported first, because a process in a hung file system outlives SIGKILL.
                stack.push_async_callback(_kill_process_group, process)
                cause = await _wait_for_failure(process.pid, hook.timeout_s)
                if cause is None:
                    return True
                offset = max(0, os.fstat(output_descriptor).st_size - OUTPUT_TAIL_BYTES)
                output = os.pread(output_descriptor, OUTPUT_TAIL_BYTES, offset).decode(errors="replace")
            except (OSError, subprocess.SubprocessError) as error:
                cause = f"cannot start: {error}"
            _logger.warning("hook %r %s", hook.name, cause, extra={"output": output})
            last_line = output.strip().rpartition("\n")[2][:MAX_DETAIL_LENGTH]
            on_failure(f"hook {hook.name!r} {cause}" + (f": {last_line}" if last_line else ""))
        return False

    def _start_process(
        self, hook: BaseHook, environment: dict[str, str], output_descriptor: int, attempt_tag: int
    ) -> subprocess.Popen[bytes]:
        agent_pid = os.getpid()

        def prepare_child() -> None:
            set_daemon_tag(self._daemon_tag)  # The agent's successor kills what remains of the hook.
            set_attempt_tag(attempt_tag)
            bind_to_parent(agent_pid)

        # Popen blocks the agent until the exec, so a shell executes the program: its mount may hang.
        return subprocess.Popen(
            [*create_shell_command('exec "$@"'), hook.name, *hook.command],
            stdin=subprocess.DEVNULL,
            stdout=output_descriptor,
            stderr=output_descriptor,
            cwd="/",
            env=environment,
            start_new_session=True,
            preexec_fn=prepare_child,
        )


async def _wait_for_failure(pid: int, timeout_s: float) -> str | None:
    """Return how the process failed, or None. It is not reaped, so its process group id stays valid."""
    pidfd = open_pidfd(pid)
    try:
        async with asyncio.timeout(timeout_s):
            await wait_until_readable(pidfd)
    except TimeoutError:
        return f"exceeded {timeout_s=:g}"
    finally:
        os.close(pidfd)
    result = os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
    if result is None or result.si_status == 0:
        return None
    cause = "exited with code" if result.si_code == os.CLD_EXITED else "was killed by signal"
    return f"{cause} {result.si_status}"


async def _kill_orphans(tags: tuple[int, int]) -> None:
    """Kill and reap the processes that left a hook's group. The agent adopts each generation in turn."""
    delay_s = 0.001
    while pids := [pid for pid in list_children(os.getpid()) if read_tags(pid) == tags]:
        for pid in pids:
            send_signal(pid, signal.SIGKILL)
            os.waitpid(pid, os.WNOHANG)
        await asyncio.sleep(delay_s)
        delay_s = min(2 * delay_s, 0.1)


async def _kill_process_group(process: subprocess.Popen[bytes]) -> None:
    """Kill and reap the group. The agent is a subreaper, so each orphan in it is the agent's child."""
    os.killpg(process.pid, signal.SIGKILL)
    delay_s = 0.001
    with contextlib.suppress(ChildProcessError):
        while True:
            if process.poll() is None or os.waitid(os.P_PGID, process.pid, os.WEXITED | os.WNOHANG) is None:
                await asyncio.sleep(delay_s)
                delay_s = min(2 * delay_s, 1.0)
