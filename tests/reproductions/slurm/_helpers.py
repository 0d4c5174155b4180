"""A real Slurm in private namespaces, and a nodelease site that is installed beside it as docs/slurm.md says.

It needs root and Debian's slurmctld, slurmd, slurm-client, slurm-wlm-basic-plugins, munge and iproute2.
`run_slurm_reproduction` runs the script again in new network, PID, UTS and mount namespaces, so all traffic
stays on a private loopback device and every process ends with the script.
"""

import contextlib
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import CLI, Client, require_setup, run_cli, run_reproduction, wait_until

NAMESPACE_VARIABLE = "REPRODUCTION_HAS_NAMESPACES"
MAX_NODE_COUNT = 32
CPU_COUNT = 2
# The lines of docs/slurm.md. Every other scheduling parameter has Slurm's default.
DOCUMENTED_LINES = (
    "PreemptType=preempt/partition_prio",
    "PreemptMode=CANCEL",
    "SchedulerParameters=sched_min_interval=200000",
    "SlurmctldParameters=preempt_send_user_signal",
    "PartitionName=pool Nodes=ALL PriorityTier=1 PreemptMode=CANCEL GraceTime=60",
    "PartitionName=loan Nodes=ALL PriorityTier=1 PreemptMode=OFF",
    "PartitionName=batch Nodes=ALL PriorityTier=5 PreemptMode=OFF Default=YES",
    "PartitionName=urgent Nodes=ALL PriorityTier=10 PreemptMode=OFF",
)


def run_slurm_reproduction(check_behavior):
    if NAMESPACE_VARIABLE not in os.environ:
        require_setup(os.geteuid() == 0, "a private Slurm needs root")
        for program in ("slurmctld", "slurmd", "sbatch", "munged", "ip"):
            require_setup(shutil.which(program), f"{program=} is not installed")
        # The shell is PID 1 and reaps orphans. getaddrinfo needs an address besides 127.0.0.1.
        script = (
            'ip link set lo up && ip address add 127.0.0.2/8 dev lo && hostname head || exit 2; "$@"; exit'
        )
        command = ["unshare", "--net", "--pid", "--uts", "--fork", "--kill-child", "--mount-proc"]
        environment = os.environ | {NAMESPACE_VARIABLE: "1"}
        os.execvpe(
            "unshare", [*command, "bash", "-c", script, "bash", sys.executable, *sys.argv], environment
        )

    def check_in_namespaces():
        Path.cwd().chmod(0o755)
        Path("tmp").mkdir()
        os.environ["TMPDIR"] = str(Path("tmp").absolute())  # A killed agent leaves its run directory there.
        lines = [f"127.1.0.{number} n{number}\n" for number in range(1, MAX_NODE_COUNT + 1)]
        Path("hosts").write_text("127.0.0.1 localhost head\n" + "".join(lines))
        run_command("mount", "--bind", "hosts", "/etc/hosts")
        return check_behavior()

    run_reproduction(check_in_namespaces)


def run_command(*argv, **options):
    process = subprocess.run(list(map(str, argv)), capture_output=True, text=True, **options)
    require_setup(process.returncode == 0, f"{argv=} has exit code {process.returncode}: {process.stderr}")
    return process.stdout.strip()


def write_script(name, *lines):
    path = Path(name).absolute()
    path.write_text("\n".join(["#!/bin/sh", *lines, ""]))
    path.chmod(0o755)
    return path


def read_lines(path):
    return Path(path).read_text().splitlines() if Path(path).exists() else []


def read_job(job_id):
    environment = os.environ | {"SLURM_TIME_FORMAT": "%s"}
    return dict(re.findall(r"(\w+)=(\S*)", run_command("scontrol", "show", "job", job_id, env=environment)))


def list_active_job_ids():
    return run_command("squeue", "--noheader", "--format=%A").split()


def list_pids(*words):
    """Return the processes of this PID namespace whose command line has each of `words` as an argument."""
    pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if set(words) <= set((path / "cmdline").read_text(errors="replace").split("\0")):
                pids.append(int(path.name))
    return pids


class Slurm:
    def __init__(self, directory, node_count):
        self.directory = directory
        self.node_names = [f"n{number}" for number in range(1, node_count + 1)]
        self.processes = {}

    def start_process(self, name, *argv):
        with open(self.directory / f"{name}.out", "ab") as log_file:
            self.processes[name] = subprocess.Popen(
                list(map(str, argv)), stdin=subprocess.PIPE, stdout=log_file, stderr=log_file, bufsize=0
            )

    def stop_process(self, name, signal_number=signal.SIGKILL):
        """For a node's name, every process of that node ends, as in a power loss."""
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait()

    def start_controller(self):
        def is_up():
            return subprocess.run(["scontrol", "ping"], capture_output=True).stdout.endswith(b"UP\n")

        self.start_process("slurmctld", "slurmctld", "-D")
        wait_until(is_up, "slurmctld answered")

    def start_node(self, name, setup_command="true"):
        """Give the node its own host name and process table, which outlives its slurmd."""
        script = f"hostname {name}; {setup_command}; while read line; do slurmd -D -N {name} </dev/null; done"
        namespaces = ("--uts", "--pid", "--fork", "--kill-child", "--mount-proc")
        self.start_process(name, "unshare", *namespaces, "bash", "-c", script)
        self.start_slurmd(name)

    def start_slurmd(self, name):
        self.processes[name].stdin.write(b"start\n")

    def get_node_states(self):
        output = run_command("sinfo", "--noheader", "--Node", "--format=%N %T")
        return dict(line.split() for line in output.splitlines())


@contextlib.contextmanager
def start_slurm(node_count, config_lines=(), node_setup_command="true"):
    """Run Slurm in a new working directory. Each of `config_lines` replaces the lines with its first key."""
    with tempfile.TemporaryDirectory(dir=Path.cwd()) as name, contextlib.chdir(name):
        Path.cwd().chmod(0o755)
        directory = Path(name, "slurm")
        for subdirectory in ("state", "spool"):
            (directory / subdirectory).mkdir(parents=True)
        lines = [
            *("ClusterName=site", "SlurmctldHost=head", "SlurmctldPort=7000", "SlurmUser=root"),
            f"AuthInfo=socket={directory}/munge.sock",
            f"StateSaveLocation={directory}/state",
            f"SlurmdSpoolDir={directory}/spool/%n",
            f"SlurmctldPidFile={directory}/slurmctld.pid",
            f"SlurmdPidFile={directory}/%n.pid",
            f"SlurmctldLogFile={directory}/slurmctld.log",
            f"SlurmdLogFile={directory}/%n.log",
            *("ProctrackType=proctrack/linuxproc", "TaskPlugin=task/none", "MailProg=/bin/true"),
            *("SlurmdParameters=config_overrides", "ReturnToService=2"),
            *("SelectType=select/cons_tres", "SelectTypeParameters=CR_CPU"),
            f"NodeName=n[1-{node_count}] Port=[7001-{7000 + node_count}] CPUs={CPU_COUNT}",
            *DOCUMENTED_LINES,
        ]
        replaced_keys = {line.partition("=")[0] for line in config_lines}
        lines = [line for line in lines if line.partition("=")[0] not in replaced_keys]
        (directory / "slurm.conf").write_text("\n".join([*lines, *config_lines, ""]))
        if "GresTypes" in replaced_keys:  # Any device file stands for a GPU.
            (directory / "gres.conf").write_text("Name=gpu File=/dev/null\nName=gpu File=/dev/zero\n")
        (directory / "munge.key").touch(mode=0o600)
        (directory / "munge.key").write_bytes(os.urandom(128))
        os.environ["SLURM_CONF"] = str(directory / "slurm.conf")
        slurm = Slurm(directory, node_count)
        try:
            options = [f"--{kind}-file={directory}/munge.{kind}" for kind in ("key", "pid", "log", "seed")]
            slurm.start_process("munged", "munged", "-F", f"--socket={directory}/munge.sock", *options)
            wait_until((directory / "munge.sock").exists, "munged listened")
            slurm.start_controller()
            for node_name in slurm.node_names:
                slurm.start_node(node_name, node_setup_command)
            wait_until(lambda: set(slurm.get_node_states().values()) == {"idle"}, "all nodes were idle", 60)
            yield slurm
        finally:
            for process_name in reversed(list(slurm.processes)):
                slurm.stop_process(process_name)
            wait_until(lambda: not list_pids("slurmd", "-N"), "the nodes' processes ended")
            if log_directory := os.environ.get("REPRODUCTION_LOG_DIRECTORY"):
                for path in [*Path(name).rglob("*.log"), *Path(name).rglob("*.out")]:
                    target = Path(log_directory, path.relative_to(Path(name).parent))
                    target.parent.mkdir(parents=True, exist_ok=True)
                    shutil.copy(path, target)


class Site:
    def __init__(self, slurm):
        self.slurm = slurm
        self.config_path = Path("site.toml").absolute()
        self.client_config_path = Path("site/client.toml").absolute()
        self.client = None

    def start_daemon(self, name, *arguments):
        self.slurm.start_process(name, *CLI, *arguments, "--config", self.config_path)

    def start_scheduler(self):
        self.start_daemon("scheduler", "scheduler", "run", "--name", "scheduler1")

    def start_bridge(self):
        self.start_daemon("bridge", "slurm", "run", "--client-config", self.client_config_path)

    def list_node_names(self, *states):
        return sorted(node.name for node in self.client.list_nodes() if not states or node.state in states)

    def wait_for_free_nodes(self, node_count):
        wait_until(lambda: len(self.list_node_names("free")) >= node_count, f"{node_count=} were free", 90)

    def count_tasks(self, pilot, state):
        return self.client.get_task_summary(pilot).counts.get(state, 0)

    def list_attempts(self, pilot):
        tasks = [task for task in self.client.list_tasks(pilot) if task.attempt_count]
        return [attempt for task in tasks for attempt in self.client.get_task(pilot, task.id).attempts]

    def count_killed_attempts(self, pilot):
        return sum(attempt.outcome not in ("running", "exited") for attempt in self.list_attempts(pilot))

    def start_busy_pilot(self, name, node_count, *options):
        """Start a pilot that runs a long task in each of its slots."""
        task_count = node_count * CPU_COUNT
        run_cli("pilot", "start", name, "--nodes", node_count, "--wait", *options, check=True, timeout_s=90)
        run_cli(
            "task", "submit", "--pilot", name, "--array", f"1-{task_count}", "--", "sleep", 900, check=True
        )
        wait_until(lambda: self.count_tasks(name, "running") == task_count, f"{task_count=} ran", 90)

    def request_script(self, path, node_count, deadline_s, **options):
        options = {"walltime_s": 300, **options}
        return self.client.request_urgent(
            [str(path)], nodes=node_count, deadline_s=deadline_s, is_batch_script=True, **options
        )


@contextlib.contextmanager
def start_site(node_count, config_lines=(), policy=None, output_directory="output", **pool):
    """Run Slurm, a store member, a scheduler, a service host and the bridge. `pool` sets keys of [pool]."""
    pool = {"partition": "pool", "urgent_partition": "urgent", "max_nodes": node_count, **pool}
    with start_slurm(node_count, config_lines) as slurm:
        site = Site(slurm)
        lines = ['tls_directory = "tls"', 'archive_directory = "archive"']
        lines += [f'output_directory = "{output_directory}"']
        lines += ['admin_user = "root"', "[[store]]", 'name = "store1"', 'address = "127.0.0.1:2379"']
        lines += ['peer_address = "127.0.0.1:2380"', "[[scheduler]]", 'name = "scheduler1"']
        lines += ['address = "127.0.0.1:7420"', 'http_address = "127.0.0.1:7421"']
        for table_name, table in (("pool", pool), ("policy", policy or {})):
            lines += [f"[{table_name}]", *(f"{key} = {json.dumps(value)}" for key, value in table.items())]
        site.config_path.write_text("\n".join([*lines, ""]))
        Path("output").mkdir(mode=0o755)
        Path("archive").mkdir(mode=0o700)
        run_cli("site", "init", "--config", site.config_path, "--site-dir", "site", check=True)
        run_cli("site", "mark-directories", "--config", site.config_path, check=True)
        run_cli(
            "site", "enrol", "head", "--role", "service", "--host", "127.0.0.1", "--site-dir=site", check=True
        )
        run_cli("site", "enrol", f"n[1-{node_count}]", "--site-dir", "site", check=True)
        for bundle in Path("site/bundles").iterdir():
            shutil.copytree(bundle, "tls", dirs_exist_ok=True)
        os.environ["NODELEASE_CONFIG"] = str(site.client_config_path)
        site.start_daemon("store", "store", "run", "--name", "store1", "--data-dir", "store", "--new-cluster")
        site.start_scheduler()
        run_directory = Path("service").absolute()
        site.start_daemon(
            "service", "agent", "run", "--service", "--name=head", "--run-directory", run_directory
        )
        wait_until(lambda: run_cli("status").returncode == 0, "the scheduler answered", 60)
        site.client = Client(site.client_config_path)
        site.start_bridge()
        yield site


def submit_exec_job(script, *sbatch_options, margin="60s", state_directory="state", prelude=()):
    """Submit the batch script of docs/slurm.md, in which `script` is the text of work.sh."""
    argv = [*CLI, "slurm", "exec", "--state-dir", str(state_directory), "--margin", margin]
    text = "\n".join(["#!/bin/sh", *prelude, f"exec {shlex.join([*argv, '--', 'sh', '-ec', script])}", ""])
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    return run_command("sbatch", "--parsable", "--exclusive", *sbatch_options, input=text, env=environment)


def wait_for_job_end(job_id, timeout_s=120):
    """Return the job's state, its exit code and its output."""
    wait_until(lambda: job_id not in list_active_job_ids(), f"job {job_id} ended", timeout_s)
    job = read_job(job_id)
    return job["JobState"], int(job["ExitCode"].partition(":")[0]), "\n".join(read_lines(job["StdOut"]))
