"""Batch scripts on a cluster without Slurm."""

import json
import ssl
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

import pytest

from nodelease import Client
from nodelease.client.config import load_client_config
from nodelease.client.transport import get_address
from nodelease.protocol.attempts import WARNED_STEPS_SIGNAL
from nodelease.protocol.errors import InvalidInputError
from nodelease.verify.waiting import wait_until
from tests.launch.support import (
    ENVIRONMENT,
    INSTALLATIONS,
    NODELEASE,
    TIMEOUT_S,
    list_expected_lines,
    select_world_lines,
)
from tests.sbatch import corpus


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(4, 2, replicas=1, policy={"urgent_headroom_nodes": 0})


@pytest.fixture
def client(cluster, monkeypatch, tmp_path):
    monkeypatch.setenv("NODELEASE_CONFIG", str(cluster.client_config_path))
    monkeypatch.chdir(tmp_path)
    with Client() as client:
        yield client


def run_script(client, text, **options):
    """Return the ended job and its log."""
    Path("job.sh").write_text(text)
    job = client.submit_job(["job.sh"], is_batch_script=True, **{"walltime_s": TIMEOUT_S} | options)
    return client.wait_for_job(job.id), client.read_job_logs(job.id).decode()


def run_cli(*arguments):
    return subprocess.run([NODELEASE, *arguments], capture_output=True, text=True)


@pytest.mark.parametrize("name", corpus.SCRIPTS)
def test_results_equal_those_of_slurm(client, tmp_path, monkeypatch, name):
    corpus.prepare_directory(tmp_path, name)
    monkeypatch.setenv("SUBMITTED", "yes")
    job = client.wait_for_job(client.submit_job(["job.sh", *corpus.ARGUMENTS], is_batch_script=True).id)
    exit_code = job.ranks[0].exit_code if job.ranks else int(job.state != "succeeded")
    assert corpus.read_results(tmp_path, job.slurm_job_id, job.nodes, exit_code) == corpus.RESULTS[name]


def test_request_from_the_command_line_overrides_the_script(client):
    text = "\ufeff#!/bin/bash -l\n\n#SBATCH -N 4 -t 10 -p gpu --mem=100 --ntasks-per-node=3\n"
    text += "srun echo $SLURM_NTASKS $1\n"
    Path("scan.sh").write_text(text, newline="\r\n")
    arguments = ["urgent", "request", "--deadline=1m", "--id=cli", "--wait", "--batch-script", "--nodes=2"]
    rejected = run_cli(*arguments, "--", "scan.sh")
    assert rejected.returncode == 2 and "#SBATCH --partition" in rejected.stderr
    result = run_cli(*arguments, "--ranks-per-node=1", "--ignore-sbatch=partition", "--", "scan.sh", "x")
    assert (result.returncode, result.stdout.count("2 x\n")) == (0, 2), result
    request = client.get_urgent("cli")
    assert (request.walltime_s, request.argv) == (600, ("/bin/bash", "-l", "scan.sh", "x"))


def test_request_checks_the_interpreter_before_it_takes_nodes(client):
    Path("scan.sh").write_text("#!/bin/missing-shell\n#SBATCH -t 1\n")
    with pytest.raises(InvalidInputError, match="missing-shell"):
        client.request_urgent(["scan.sh"], deadline_s=TIMEOUT_S, is_batch_script=True)


@pytest.mark.parametrize(("path", "fields"), [("jobs", {}), ("urgent", {"deadline_s": TIMEOUT_S})])
def test_http_takes_the_text_of_a_script(cluster, client, tmp_path, path, fields):
    script = '#!/bin/sh\n#SBATCH -N 3 -t 1 -o logs/%x.txt\nsrun echo "$1" $SLURM_NNODES\n'
    body = {"id": "http", "script": script, "name": "scan", "arguments": ["a b"], "nodes": 2, **fields}
    body["working_directory"] = str(tmp_path)
    assert post_json(cluster, f"/v1/{path}/script", body)["requested_node_count"] == 2
    assert (client.wait_for_job if path == "jobs" else client.wait_for_urgent)("http").state == "succeeded"
    assert Path("logs/scan.txt").read_text() == "a b 2\n" * 2
    assert post_json(cluster, f"/v1/{path}/script", body)["is_replay"]
    with pytest.raises(urllib.error.HTTPError) as error:
        post_json(cluster, f"/v1/{path}/script", body | {"script": "#!/bin/sh\n#SBATCH --qos=high\n"})
    assert "--qos" in json.load(error.value)["message"]


def post_json(cluster, path, body):
    config = load_client_config(cluster.client_config_path)
    headers = {"Authorization": f"Bearer {config.token}", "Content-Type": "application/json"}
    url = f"https://{get_address(config.endpoints[0])}{path}"
    request = urllib.request.Request(url, json.dumps(body).encode(), headers)
    with urllib.request.urlopen(request, context=ssl.create_default_context(cafile=config.ca_file)) as answer:
        return json.load(answer)


@pytest.mark.parametrize("mpi", INSTALLATIONS, ids=lambda installation: installation.name)
def test_mpi_program_forms_one_world_under_srun_and_mpirun(client, tmp_path, mpi):
    program = mpi.build_program(tmp_path)
    text = f"""#!/bin/bash -e
#SBATCH -N 2 --ntasks-per-node=2
srun --mpi=pmix {program} > even
srun -n 3 {program} > uneven
{mpi.launcher} -np $SLURM_NTASKS {program} > mpirun
"""
    job, log = run_script(client, text, environment=ENVIRONMENT | mpi.environment)
    assert job.state == "succeeded", log
    for name in ("even", "mpirun"):
        assert select_world_lines(Path(name).read_text()) == list_expected_lines(2, 2)
    assert select_world_lines(Path("uneven").read_text()) == [
        "world 0 3 2 3",
        "world 1 3 2 3",
        "world 2 3 1 3",
    ]


@pytest.mark.release
@pytest.mark.parametrize(
    ("prefix", "expected_state", "expected_lines"),
    [("", "interrupted", ["task", "task"]), ("B:", "succeeded", ["script"])],
)
def test_signal_reaches_either_the_steps_or_the_script(client, prefix, expected_state, expected_lines):
    text = f"""#!/bin/bash
#SBATCH -N 2 --signal={prefix}USR1@590
trap 'echo script; touch signalled' USR1
srun bash -c 'trap "echo task; exit" USR1; until [ -e signalled ]; do sleep 0.1; done' 2> /dev/null &
wait; wait
"""
    job, log = run_script(client, text, walltime_s=600)
    assert (job.state, log.split()) == (expected_state, expected_lines)


@pytest.mark.release
def test_warning_with_the_runners_own_signal_number_interrupts_the_script(client):
    text = f"#!/bin/bash\n#SBATCH --signal={WARNED_STEPS_SIGNAL}@590\nsrun sleep 600\ntrue\n"
    job, _ = run_script(client, text, walltime_s=600)
    assert job.state == "interrupted"


def test_script_is_read_at_its_submission(client):
    client.submit_job(["sh", "-c", "until [ -e go ]; do sleep 0.05; done"], nodes=1, walltime_s=60, id="gate")
    Path("job.sh").write_text("#!/bin/sh\n#SBATCH -t 1 --dependency=afterok:gate\necho original\n")
    job = client.submit_job(["job.sh"], is_batch_script=True)
    assert job.after == ("job:gate",)
    Path("job.sh").unlink()
    Path("go").touch()
    client.wait_for_job(job.id)
    assert client.read_job_logs(job.id) == b"original\n"


@pytest.mark.parametrize(
    ("line", "message"),
    [
        # Slurm would take these actions, so the script must not succeed without them.
        ("OPTION=--multi-prog; srun $OPTION tasks.conf; true", "cannot honor srun --multi-prog"),
        ("#SBATCH --signal=USR1@1\ntrap 'exit 0' TERM; (srun -t 5 true) & wait", "cannot honor srun --time"),
        ("SLURM_DISTRIBUTION=cyclic srun true | cat", "--distribution='cyclic'"),
        ("srun -n1 true : -n1 true; true", "heterogeneous"),
        (
            "OPTION=--pty; rm -rf $NODELEASE_SCRIPT_DIRECTORY; srun $OPTION true; true",
            "cannot honor srun --pty",
        ),
        ("scontrol requeue 1; true", "not `requeue 1`"),
        ("scancel $SLURM_JOB_ID; true", "has no scancel"),
        ("#SBATCH --mem=100\nsrun --mem=101 true", "the step needs 101 MB a node, and the job has 100"),
        ("srun --gpus-per-task=1 true", "the step needs 1 GPUs a node, and the job has 0"),
        ("srun -w other true", "is not a node of the run"),
        ("#SBATCH --mem=900T", "--mem needs 943718400 MB"),
        ("#SBATCH -o /dev/null/out", "/dev/null"),
    ],
)
def test_failure_names_its_cause_in_the_log(client, line, message):
    job, log = run_script(client, f"#!/bin/sh\n{line}\n")
    assert job.state == "failed" and message in log


def test_srun_finds_files_and_variables_as_in_slurm_and_outlasts_a_cleanup(client):
    Path("work").write_text("#!/bin/sh\necho $SLURMD_NODENAME $PBS_O_WORKDIR\n")
    Path("work").chmod(0o755)
    text = """#!/bin/sh
#SBATCH -N 2
export PBS_O_WORKDIR=scan
tail -n 1 $NODELEASE_HOSTFILE > last
rm -rf "$TMPDIR"/* "$TMPDIR"/.nodelease-script-*
srun -w ./last work
srun -N 1 -x ./last work
"""
    job, log = run_script(client, text)
    assert (job.state, log.split()) == ("succeeded", [job.nodes[1], "scan", job.nodes[0], "scan"])


def test_task_count_alone_selects_the_node_count(cluster, client):
    text = "#!/bin/sh\n#SBATCH -n 5 -t 1\nsrun printenv SLURM_NODEID | sort\n"
    assert run_script(client, text)[1].split() == list("00112")
    request = client.request_urgent(["job.sh"], deadline_s=TIMEOUT_S, is_batch_script=True)
    assert len(client.wait_for_urgent(request.id).nodes) == 3
    assert post_json(cluster, "/v1/jobs/script", {"id": "tasks", "script": text})["requested_node_count"] == 3
    with pytest.raises(InvalidInputError, match="no node's size tells"):
        run_script(client, text, labels={"rack": "absent"})


def test_script_goes_on_after_queries_and_ignored_options(client):
    text = "#!/bin/sh\nscontrol show job 1\nsrun --version\nsrun --hint=nomultithread -v echo step\n"
    job, log = run_script(client, text, ignored_sbatch_options=["hint", "v"])
    assert (job.state, log.splitlines()[-1]) == ("succeeded", "step")


@pytest.mark.parametrize("other_task", ["", "exec < /dev/null;"])
def test_task_reads_a_large_input_that_the_others_do_not(client, other_task):
    """As in `srun ./solver < input`, whose other ranks wait for the one that reads."""
    text = f"""#!/bin/sh
#SBATCH -N 2 --ntasks-per-node=2
head -c 5000000 /dev/zero | srun sh -c 'if [ $SLURM_PROCID = 0 ]; then wc -c; touch read
    else {other_task} until [ -e read ]; do sleep 0.05; done; fi'
yes | srun head -1
"""
    job, log = run_script(client, text)
    assert (job.state, log) == ("succeeded", "5000000\n" + "y\n" * 4)


def test_cancel_of_an_array_returns_when_its_ranks_have_ended(client):
    argv = ["sh", "-c", 'trap "" TERM; touch started-$NODELEASE_ARRAY_INDEX; sleep 600']
    arguments = ["job", "submit", "--id=sweep", "--nodes=1", "--walltime=10m", "--array=1-5%2", "--json"]
    assert json.loads(run_cli(*arguments, "--", *argv).stdout)["array_counts"] == {"queued": 5}
    later = run_cli(
        "job", "submit", "--id=later", "--nodes=1", "--walltime=1m", "--after=job:sweep", "--", "true"
    )
    assert "waits for the success of job:sweep" in later.stdout
    wait_until(lambda: len(list(Path().glob("started-[12]"))) == 2, TIMEOUT_S, "two jobs")
    assert client.cancel_job("sweep").array_counts == {"cancelled": 5}
    assert [rank.state for rank in client.get_job("sweep_1").ranks] == ["killed"]
    assert "each of its jobs sweep_INDEX" in run_cli("job", "logs", "sweep").stderr
    waited = run_cli("job", "wait", "later")
    assert waited.returncode == 1 and "its dependency job:sweep has ended as cancelled" in waited.stdout


def test_command_line_estimates_a_script_and_waits_for_an_array(client):
    Path("job.sh").write_text("#!/bin/sh\n#SBATCH -N 3 -t 1\nexit $((SLURM_ARRAY_TASK_ID - 1))\n")
    arguments = ["--json", "--batch-script", "--", "job.sh"]
    assert (
        json.loads(run_cli("urgent", "request", "--dry-run", "--deadline=1m", *arguments).stdout)[
            "secured_node_count"
        ]
        == 3
    )
    result = run_cli("job", "submit", "--wait", "--array=1-2", *arguments[1:])
    assert result.returncode == 1 and "1 of 2 jobs have not succeeded" in result.stdout, result
