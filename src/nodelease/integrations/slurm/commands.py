"""The `BatchSystem` of Slurm. tests/slurm checks its commands and formats against a real one."""

import itertools
import logging
import math
import os
import pwd
import re
import secrets
import shlex
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path

from ClusterShell.NodeSet import NodeSet
from ClusterShell.RangeSet import RangeSet

from nodelease.agent.account import create_base_environment, describe_root_alias
from nodelease.agent.site.holder_exit import HOLDER_DIRECTORY_NAME
from nodelease.config import Pool
from nodelease.directory_markers import require_mounted_directory
from nodelease.integrations.slurm.acquisitions import NodeAcquirer, format_exclusion
from nodelease.integrations.slurm.allocation import parse_time_left
from nodelease.integrations.slurm.batch_system import (
    PARENT_PID_VARIABLE,
    HolderKind,
    Job,
    JobKind,
    JobLimitError,
    JobState,
    NodeOrder,
    ScriptState,
    SitePolicy,
    Window,
)
from nodelease.integrations.slurm.command_line import (
    JOB_LIMIT_PATTERN,
    MAX_NODE_LIST_LENGTH,
    format_node_list,
    get_site_variables,
    list_node_states,
    parse_records,
    run_binary_command,
    run_command,
    show_records,
)
from nodelease.integrations.slurm.node_types import apply_pool_settings, read_memory_request, read_node_types
from nodelease.integrations.slurm.policy import get_holder_qos, read_configuration, read_policy, read_settings
from nodelease.integrations.slurm.requirements import TASKS_PER_NODE_KEY, parse_count
from nodelease.integrations.slurm.script_files import ScriptFileChecker
from nodelease.integrations.slurm.scripts import (
    BackgroundReader,
    BatchScript,
    ScriptDirectories,
    parse_interpreter_line,
    read_script,
)
from nodelease.integrations.slurm.start_check import StartCheck
from nodelease.protocol.errors import InvalidInputError, UnavailableError
from nodelease.protocol.inheritance import unpack_variables
from nodelease.protocol.pool import AcquisitionReport, NodeType, ScriptRequirements, StartLimit, Transfer

JOB_FIELDS = ("%i", "%j", "%u", "%T", "%Q", "%N", "%S", "%e", "%r", "%k")
JOB_KINDS: tuple[JobKind, ...] = ("holder", "loan", "preemptor", "transfer")  # Each has its own job name.
WAITING_STATES = ("PENDING", "REQUEUED", "REQUEUE_FED", "REQUEUE_HOLD", "RESV_DEL_HOLD", "SPECIAL_EXIT")
FAILED_STATES = (
    *("BOOT_FAIL", "CANCELLED", "DEADLINE", "FAILED", "NODE_FAIL"),
    *("OUT_OF_MEMORY", "PREEMPTED", "REVOKED", "TIMEOUT"),
)
HOLDER_COMMENT_PREFIX = "shortage:"
GUARANTEE_COMMENT_PREFIX = "guarantee:"
# Of a pending job's reason, such as QOSMaxJobsPerUserLimit or PartitionTimeLimit.
BLOCKING_REASON_PREFIXES = (
    "Account",
    "Assoc",
    "BadConstraints",
    "Invalid",
    "JobHeld",
    "Max",
    "Partition",
    "QOS",
    "ReqNodeNotAvail",
)
NODE_WAIT_REASON_PREFIXES = ("Resources", "Priority", "Nodes required")
MAX_UNSPACED_NODE_COUNT = 400  # See journal/slurm-congestion.md, also for the next.
MIN_PASS_INTERVAL_US = 200_000
MAX_LISTING_COUNT = 5
MOUNT_POLL_INTERVAL_S = 0.5

_logger = logging.getLogger(__name__)


class SlurmSystem:
    def __init__(self, pool: Pool, site_config_path: Path, output_directory: Path) -> None:
        self._pool = pool
        self._site_config_path = site_config_path.absolute()
        self._log_directory = output_directory / HOLDER_DIRECTORY_NAME
        self._scripts = ScriptDirectories(output_directory.absolute() / "scripts")
        self._script_reader = BackgroundReader[BatchScript]()
        self._requirement_reader = BackgroundReader[ScriptRequirements | str]()
        self._file_checker = ScriptFileChecker()
        self._relabeled_keys: dict[str, str] = {}  # By job id, so that each job is identified once.
        self._script_error = ""  # Of the latest read, so that it is logged once.
        self._names = {kind: f"{pool.job_name}-{kind}" for kind in JOB_KINDS}
        self._is_root = os.geteuid() == 0

    def prepare_submissions(self) -> None:
        """Check that the partitions suit the bridge, and create the holders' log directory."""
        self._check_partitions()
        self._wait_for_mount()
        try:
            self._log_directory.mkdir(exist_ok=True)
        except OSError as error:
            raise InvalidInputError(f"cannot create the holders' log directory: {error}") from None

    def _wait_for_mount(self) -> None:
        """The mount would hide a directory that is created in the mount point."""
        for attempt_index in itertools.count():
            try:
                require_mounted_directory(self._log_directory.parent)
                break
            except OSError as error:
                if attempt_index == 0:
                    _logger.warning("waiting for output_directory: %s", error)
            time.sleep(MOUNT_POLL_INTERVAL_S)

    def _check_partitions(self) -> None:
        pool, configuration = self._pool, read_configuration()
        settings = configuration.settings
        for name in {pool.partition, pool.loan_partition or pool.partition}:
            partition = _read_partition(name)
            if suspension := configuration.find_suspension(name, get_holder_qos(pool)):
                raise InvalidInputError(suspension)
            check_partition(partition, pool.holder_time_limit_s if name == pool.partition else 0.0)
            grace_s = get_grace_s(settings, partition)
            if grace_s and "send_user_signal" not in " ".join(settings.values()):
                _logger.warning("holders get no notice of a preemption; see docs/slurm.md for slurm.conf")
            is_spaced = has_spaced_passes(settings.get("SchedulerParameters", ""))
            if grace_s is not None and pool.max_nodes > MAX_UNSPACED_NODE_COUNT and not is_spaced:
                _logger.warning(
                    "a large preemption can congest slurmctld; add sched_min_interval=%d to "
                    "SchedulerParameters",
                    MIN_PASS_INTERVAL_US,
                )
            if pool.urgent_partition is not None:
                tier = int(_read_partition(pool.urgent_partition)["PriorityTier"])
                if tier <= int(partition["PriorityTier"]):
                    raise InvalidInputError(
                        f"urgent_partition={pool.urgent_partition!r} has PriorityTier={tier}, which is not "
                        f"above that of {name!r}; raise it, or waiting holders take the released nodes"
                    )

    def list_jobs(self, recorded_keys: Mapping[str, str]) -> tuple[list[Job], dict[str, ScriptState] | None]:
        if self._pool.urgent_partition is None:
            return self._read_jobs({}), {}
        for _ in range(MAX_LISTING_COUNT):  # Until both parts are of one moment.
            script_states, jobs = self.read_script_states(), self._read_jobs(recorded_keys)
            if script_states == self.read_script_states():
                break
        return jobs, script_states

    def read_script_states(self) -> dict[str, ScriptState] | None:
        try:
            states, self._script_error = self._scripts.read_states(), ""
        except UnavailableError as error:
            if self._script_error != str(error):
                _logger.warning("%s", error)
            states, self._script_error = None, str(error)
        return states

    def _read_jobs(self, recorded_keys: Mapping[str, str]) -> list[Job]:
        options = ["--array", "--states=all", f"--name={','.join(self._names.values())}"]
        if not self._is_root or self._pool.urgent_partition is None:
            options.append(f"--user={os.geteuid()}")  # slurmctld applies this filter itself.
        rows = _read_job_rows(JOB_FIELDS, *options)
        labels = {(job_id, name, comment) for job_id, name, *_, comment in rows}
        name = self._names["transfer"]
        if missing_keys := {id: key for id, key in recorded_keys.items() if (id, name, key) not in labels}:
            relabeled_rows = self._read_relabeled_rows(missing_keys)
            rows = [row for row in rows if row[0] not in relabeled_rows] + list(relabeled_rows.values())
        own_user = pwd.getpwuid(os.geteuid()).pw_name
        return parse_jobs(rows, self._pool.job_name, own_user, has_other_users=self._is_root)

    def _read_relabeled_rows(self, keys: Mapping[str, str]) -> dict[str, list[str]]:
        """Return, as they were submitted, the jobs whose user has changed their name or comment.

        A controller that has lost its state reuses ids, so only its script identifies such a job.
        """
        rows = {}
        # With --jobs, a purged job would be an error like an unreachable controller.
        for job_id, _, *values, _ in _read_job_rows(JOB_FIELDS, "--states=all"):
            key = keys.get(job_id)
            if key and (self._relabeled_keys.get(job_id) == key or _is_job_of_key(job_id, key)):
                rows[job_id] = [job_id, self._names["transfer"], *values, key]
        self._relabeled_keys = {job_id: keys[job_id] for job_id in rows}
        return rows

    def list_windows(self) -> list[Window]:
        idle_nodes = {
            name
            for name, state in list_node_states(str(self._pool.loan_partition)).items()
            if state in ("idle", "planned")
        }
        if not idle_nodes:
            return []
        rows = _read_job_rows(("%S", "%Y", "%j"), "--states=PENDING")
        return parse_windows(rows, idle_nodes, self._names.values(), time.time())

    def list_node_types(self) -> dict[str, NodeType]:
        node_types = read_node_types(partition=self._pool.partition)
        memory = read_memory_request(read_settings(), _read_partition(self._pool.partition))
        return {
            name: apply_pool_settings(memory.limit_node_type(t), self._pool) for name, t in node_types.items()
        }

    def submit_holders(self, count: int, excluded_nodes: Collection[str], key: str) -> None:
        pool, options = self._pool, [f"--comment={HOLDER_COMMENT_PREFIX}{key}"] if key else []
        limit_s = self.read_policy().compute_holder_limit_s(pool.min_loan_s, pool.holder_time_limit_s)
        kind: HolderKind = "short" if limit_s < pool.holder_time_limit_s else "holder"
        self._submit_array(kind, pool.partition, count, limit_s, excluded_nodes, *options)

    def read_policy(self) -> SitePolicy:
        return read_policy(self._pool, read_configuration())

    def has_waiting_jobs(self) -> bool:
        rows = _read_job_rows(("%j", "%r"), "--states=PENDING")
        return any(
            name not in self._names.values() and reason.startswith(NODE_WAIT_REASON_PREFIXES)
            for name, reason in rows
        )

    def acquire_nodes(self, order: NodeOrder) -> AcquisitionReport:
        partition, comment = (
            str(self._pool.urgent_partition),
            f"--comment={GUARANTEE_COMMENT_PREFIX}{order.job_key}",
        )

        def submit_holders(
            count: int, limit_s: float, excluded_nodes: Collection[str], options: Sequence[str]
        ) -> None:
            while count:
                count -= self._submit_array(
                    "guaranteed", partition, count, limit_s, excluded_nodes, comment, *options
                )

        argv = [*self._create_sbatch_command("preemptor", partition), *self._pool.submit_options, comment]
        return NodeAcquirer(self._pool, order, argv, submit_holders).acquire_nodes()

    def submit_loans(self, count: int, time_limit_s: float, window: Window) -> None:
        # --nodelist would require all of the nodes in each job.
        deadline = f"--deadline={_format_time(window.remaining_s)}"
        other_nodes = list_node_states(str(self._pool.loan_partition)).keys() - window.nodes
        self._submit_array("loan", str(self._pool.loan_partition), count, time_limit_s, other_nodes, deadline)

    def _find_account(self, transfer: Transfer) -> pwd.struct_passwd:
        try:
            account = pwd.getpwnam(transfer.user) if self._is_root else pwd.getpwuid(os.geteuid())
        except KeyError:
            raise InvalidInputError(f"user={transfer.user!r} has no account on the bridge's host") from None
        if self._is_root and (alias_error := describe_root_alias(transfer.user, account)):
            raise InvalidInputError(alias_error)
        return account

    def submit_transfer(self, transfer: Transfer, start_within_s: float) -> None:
        account = self._find_account(transfer)
        command, minute_count = transfer.command, math.ceil(transfer.walltime_s / 60)
        latest_start_time = time.time() + start_within_s
        script_path = os.path.join(command.working_directory, command.argv[0])
        script = self._script_reader.fetch_value(transfer.key, partial(read_script, script_path, account))
        has_export_line, has_chdir_line = script.has_option("--export"), script.has_option("--chdir", "-D")
        variables = command.environment if has_export_line else {}  # That line may discard the file below.
        wrapper = script.create_wrapper(
            self._scripts.create_directory(transfer.key, account),
            latest_start_time,
            list(command.argv[1:]),
            variables | {"SLURM_SUBMIT_DIR": command.working_directory},
            transfer.walltime_s,
        )
        partition = _read_partition(str(self._pool.urgent_partition))
        environment = create_base_environment(account) | unpack_variables(command.inheritance)
        environment |= get_site_variables() | command.environment
        # sbatch passes its own umask to the job, and overwrites an exported SLURM_UMASK. -1 keeps ours.
        umask = (
            -1
            if command.inheritance is None or command.inheritance.umask is None
            else command.inheritance.umask
        )
        with tempfile.TemporaryFile() as environment_file:  # The variables must not affect sbatch itself.
            environment_file.writelines(
                os.fsencode(f"{name}={value}\0") for name, value in environment.items()
            )
            environment_file.seek(0)
            argv = [
                # Slurm resolves the script's own --chdir against the directory of sbatch.
                *(["env", f"--chdir={command.working_directory}"] if has_chdir_line else []),
                *self._create_sbatch_command("transfer", partition["PartitionName"]),
                *(f"--comment={transfer.key}", f"--nodes={transfer.node_count}"),
                *(f"--time={minute_count}", f"--time-min={minute_count}"),
                *([] if has_chdir_line else [f"--chdir={command.working_directory}"]),
            ]
            options = {"stdin": wrapper, "account": account, "cwd": "/", "umask": umask}
            if limit := find_exceeded_limit(partition, transfer.node_count, minute_count):
                try:  # Slurm would keep such a job queued, unless its QOS lifts the limit.
                    run_command([*argv, "--test-only"], **options)
                except UnavailableError as error:
                    raise InvalidInputError(f"the request is beyond {limit}: {error}") from None
            argv += [
                "--hold",
                f"--deadline={_format_time(latest_start_time - time.time() + 60 * minute_count)}",
                f"--export-file={environment_file.fileno()}",
                # From Slurm 26.05 on, sbatch discards that file unless --export is set, even to its default.
                *([] if has_export_line else ["--export=ALL"]),
            ]
            output = run_command(argv, pass_fds=[environment_file.fileno()], **options)
        _logger.info("submitted job %s for request %s", output.strip(), transfer.key)

    def read_requirements(self, job_id: str, transfer: Transfer) -> ScriptRequirements | str:
        return self._requirement_reader.fetch_value(
            transfer.key, partial(self._check_start, job_id, transfer)
        )

    def _check_start(self, job_id: str, transfer: Transfer) -> ScriptRequirements | str:
        account, job, wrapper = self._find_account(transfer), _read_job(job_id), _read_batch_script(job_id)
        argv = [*self._create_sbatch_command("transfer", job["Partition"]), f"--comment={transfer.key}"]
        check = StartCheck(transfer, job, argv, wrapper, account)
        if transfer.start_after_s > self._pool.poll_interval_s:  # Licenses and files can appear until then.
            return check.find_nodes()
        holder_names = [self._names["holder"], self._names["loan"]]
        get_file_error = self._file_checker.start_check(
            job_id, transfer, account, parse_interpreter_line(wrapper), check.likely_nodes, holder_names
        )
        result = check.find_obstacle(_read_partition(job["Partition"])) or check.find_nodes()
        return result if isinstance(result, str) else get_file_error() or result

    def permit_script(self, key: str, start_limits: Mapping[str, StartLimit] | None) -> None:
        self._scripts.permit_start(key, start_limits)

    def refuse_script(self, key: str) -> None:
        self._scripts.refuse_start(key)

    def delete_scripts(self, keys: Collection[str]) -> None:
        self._scripts.delete_directories(keys)

    def release_job(self, job_id: str, nodes: Collection[str], other_nodes: Collection[str]) -> None:
        node_list, count = format_node_list(nodes), len(nodes)
        fields = [f"JobId={job_id}", f"ReqNodeList={node_list}", f"NumNodes={count}-{count}"]
        job = _read_job(job_id)
        tasks_per_node = parse_count(job, TASKS_PER_NODE_KEY)
        if count < parse_count(job, "NumNodes") and tasks_per_node:
            task_count = count * tasks_per_node
            # sbatch has derived both from the full node count.
            fields += [
                f"NumTasks={task_count}",
                f"NumCPUs={task_count * max(1, parse_count(job, 'CPUs/Task'))}",
            ]
        elif count < parse_count(job, "NumNodes") and not _has_task_count(job_id):
            fields.append(f"NumCPUs={count * parse_count(job, 'NumCPUs') // parse_count(job, 'NumNodes')}")
        # Until `nodes` are free, each scheduling pass would try to preempt the jobs on `other_nodes` one at
        # a time, and block slurmctld meanwhile. See journal/slurm-start-delay.md.
        if 0 < len(other_list := format_node_list(other_nodes)) <= MAX_NODE_LIST_LENGTH:
            script_lists = [] if job["ExcNodeList"] == "(null)" else [job["ExcNodeList"]]
            fields.append(f"ExcNodeList={','.join([other_list, *script_lists])}")
        run_command(["scontrol", "update", *fields])
        run_command(["scontrol", "release", job_id])
        _logger.info("released job %s on %s", job_id, node_list)

    def cancel_jobs(self, job_ids: Collection[str], is_waiting_only: bool) -> None:
        folded_ids = fold_job_ids(job_ids)
        run_command(["scancel", "--quiet", *(["--state=PENDING"] if is_waiting_only else []), *folded_ids])
        _logger.info("cancelled %s", " ".join(folded_ids))

    def _create_sbatch_command(self, kind: JobKind, partition: str) -> list[str]:
        options = [f"--job-name={self._names[kind]}", f"--partition={partition}"]
        # By default a job gets the resource limits of sbatch, which are those of the bridge's service.
        return ["sbatch", "--parsable", "--exclusive", "--no-requeue", "--propagate=NONE", *options]

    def _submit_array(
        self,
        kind: HolderKind,
        partition: str,
        count: int,
        time_limit_s: float,
        excluded_nodes: Collection[str],
        *options: str,
    ) -> int:
        """Return how many jobs it has submitted."""
        settings = read_settings()  # Each time, because a holder's firmness depends on the present settings.
        fields = _read_partition(partition)
        grace_s = None if kind == "guaranteed" else get_grace_s(settings, fields)
        count = min(count, int(settings["MaxArraySize"]))
        program = [sys.executable, "-P", "-m", "nodelease.integrations.slurm.holder"]
        program += [str(self._site_config_path), kind, *([] if grace_s is None else [str(grace_s)])]
        argv = [
            *self._create_sbatch_command("loan" if kind == "loan" else "holder", partition),
            *("--nodes=1", f"--array=0-{count - 1}", f"--time={int(time_limit_s // 60)}"),
            read_memory_request(settings, fields).option,
            # One task's lack of memory would otherwise kill the holder, with every other task.
            *(["--oom-kill-step=0"] if "OOMKillStep" in settings.get("TaskPluginParam", "") else []),
            "--signal=B:USR1@0",  # With 0 seconds, Slurm sends it only at a preemption.
            *("--chdir=/", f"--output={self._log_directory}/%N.log", "--open-mode=truncate"),
            *self._pool.submit_options,
            *options,
            *format_exclusion(self._pool, excluded_nodes),
        ]
        script = f"#!/bin/sh\nexport {PARENT_PID_VARIABLE}=$PPID\nexec {shlex.join(program)}\n"
        try:
            output = run_command(argv, stdin=os.fsencode(script))
        except UnavailableError as error:
            if re.search(JOB_LIMIT_PATTERN, str(error)):
                raise JobLimitError(str(error)) from None
            raise
        _logger.info("submitted %d %s jobs as array %s", count, kind, output.strip())
        return count


def _read_job(job_id: str) -> dict[str, str]:
    return parse_records(show_records("job", job_id), "JobId")[0]


def _has_task_count(job_id: str) -> bool:
    """`scontrol show job` prints the same for the default as for an `--ntasks` that equals the node count."""
    return BatchScript(f"of job {job_id}", _read_batch_script(job_id)).has_option("--ntasks", "-n")


def _read_batch_script(job_id: str) -> bytes:
    return run_binary_command(["scontrol", "write", "batch_script", job_id, "-"])


def _is_job_of_key(job_id: str, key: str) -> bool:
    """The wrapper names the directory of `key`."""
    try:
        return re.search(rf"/scripts/{re.escape(key)}['\"]".encode(), _read_batch_script(job_id)) is not None
    except UnavailableError:  # As for a job of srun.
        return False


def _read_job_rows(fields: Sequence[str], *options: str) -> list[list[str]]:
    """Names and comments are users' text, with any character, so a random string ends each field."""
    separator = f"|{secrets.token_hex(8)}|"
    format_option = f"--format={separator.join(fields)}{separator}"
    output = run_command(["squeue", "--noheader", "--all", *options, format_option])
    values = [value.strip() for value in output.split(separator)[:-1]]
    return [values[index : index + len(fields)] for index in range(0, len(values), len(fields))]


def parse_jobs(rows: list[list[str]], job_name: str, own_user: str, *, has_other_users: bool) -> list[Job]:
    kinds = {f"{job_name}-{kind}": kind for kind in JOB_KINDS}
    jobs = []
    for job_id, name, user, state_name, priority, nodes, start, end, reason, comment in rows:
        if name not in kinds:  # squeue may ignore the case of a name.
            continue
        state, detail = _convert_state(state_name, priority, nodes), f"{state_name} ({reason})"
        if kinds[name] == "transfer":
            owner = user if has_other_users else None
            job = Job(job_id, "transfer", state, "", comment, owner, detail, state_name == "FAILED")
            has_timed_out = state_name == "TIMEOUT" and start.isdecimal() and end.isdecimal()
            jobs.append(replace(job, timeout_after_s=int(end) - int(start)) if has_timed_out else job)
        elif user == own_user:
            has_key = comment.startswith((HOLDER_COMMENT_PREFIX, GUARANTEE_COMMENT_PREFIX))
            key, kind = comment.partition(":")[2] if has_key else "", kinds[name]
            if kind == "holder" and comment.startswith(GUARANTEE_COMMENT_PREFIX):
                kind = "guaranteed"
            is_blocked = reason.startswith(BLOCKING_REASON_PREFIXES)
            jobs.append(
                Job(job_id, kind, state, nodes, key, None, detail, state_name == "FAILED", is_blocked)
            )
    return jobs


def _convert_state(state_name: str, priority: str, nodes: str) -> JobState:
    if state_name in WAITING_STATES:
        return "held" if priority == "0" else "pending"
    if state_name in FAILED_STATES:
        return "failed" if nodes else "not_started"
    if state_name == "COMPLETED":
        return "succeeded"
    return "ending" if state_name == "COMPLETING" else "running"


def parse_windows(
    rows: list[list[str]], idle_nodes: set[str], own_names: Collection[str], now: float
) -> list[Window]:
    """Group `idle_nodes` by the earliest planned start on each. `now` is Unix time."""
    start_times: dict[str, int] = {}
    for start, node_list, name in rows:
        if start.isdecimal() and node_list not in ("", "(null)") and name not in own_names:
            for node in idle_nodes.intersection(NodeSet(node_list)):
                start_times[node] = min(int(start), start_times.get(node, int(start)))
    groups: dict[int, set[str]] = defaultdict(set)
    for node, start_time in start_times.items():
        groups[start_time].add(node)
    return [Window(frozenset(nodes), start_time - now) for start_time, nodes in sorted(groups.items())]


def check_partition(partition: Mapping[str, str], holder_time_limit_s: float) -> None:
    name, mode, max_time = partition["PartitionName"], partition["OverSubscribe"], partition["MaxTime"]
    if mode.startswith("FORCE") and mode != "FORCE:1":
        raise InvalidInputError(
            f"partition {name!r} has OverSubscribe={mode}, which overrides --exclusive; set it to NO"
        )
    if holder_time_limit_s // 60 * 60 > parse_time_left(max_time):  # Not an error, because a QOS can lift it.
        _logger.warning(
            "holder_time_limit_s=%g exceeds MaxTime=%s of partition %r, so holders may never start",
            holder_time_limit_s,
            max_time,
            name,
        )


def find_exceeded_limit(partition: dict[str, str], node_count: int, minute_count: int) -> str | None:
    are_exceeded = {
        "MaxTime": 60 * minute_count > parse_time_left(partition["MaxTime"]),
        "MaxNodes": partition["MaxNodes"].isdecimal() and node_count > int(partition["MaxNodes"]),
        "MinNodes": partition["MinNodes"].isdecimal() and node_count < int(partition["MinNodes"]),
    }
    key = next((key for key, is_exceeded in are_exceeded.items() if is_exceeded), None)
    return key and f"{key}={partition[key]} of partition {partition['PartitionName']!r}"


def has_spaced_passes(scheduler_parameters: str) -> bool:
    """Return whether slurmctld can handle the ends of jobs between two scheduling passes."""
    values = dict(item.partition("=")[::2] for item in scheduler_parameters.lower().split(","))
    interval_us = values.get("sched_min_interval", "")
    return "defer" in values or (interval_us.isdecimal() and int(interval_us) >= MIN_PASS_INTERVAL_US)


def get_grace_s(settings: Mapping[str, str], partition: Mapping[str, str]) -> int | None:
    """Return the notice that a preempted job of `partition` gets, or None if it is never preempted."""
    name, mode = partition["PartitionName"], partition["PreemptMode"]
    if "SUSPEND" in mode:
        raise InvalidInputError(
            f"partition {name!r} has PreemptMode={mode}; set it to OFF, CANCEL or REQUEUE"
        )
    if settings["PreemptType"] in ("preempt/none", "(null)"):
        return None
    if settings["PreemptType"] != "preempt/partition_prio":
        return 0  # A QOS overrides the partition's mode and grace.
    return None if mode == "OFF" else int(partition["GraceTime"])


def fold_job_ids(job_ids: Collection[str]) -> list[str]:
    """Write the elements of each array as one expression, which scancel sends as one message."""
    indexes: dict[str, list[str]] = defaultdict(list)
    for job_id in job_ids:
        array_id, _, index = job_id.partition("_")
        indexes[array_id] += [index] if index else []
    return [f"{id}_[{RangeSet.fromlist(values)}]" if values else id for id, values in indexes.items()]


def _read_partition(name: str) -> dict[str, str]:
    partitions = parse_records(show_records("partitions"), "PartitionName")
    names = [partition.get("PartitionName") for partition in partitions]
    if name not in names:
        raise InvalidInputError(f"[pool] names the partition {name!r}, and Slurm has {names}")
    return partitions[names.index(name)]


def _format_time(delay_s: float) -> str:
    return f"now+{max(0, math.floor(delay_s))}seconds"
