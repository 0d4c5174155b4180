"""The PSI/J executor. run_psij_suite.py runs PSI/J's own tests, which need its source."""

from datetime import timedelta
from pathlib import Path

import pytest
from psij import (
    InvalidJobException,
    Job,
    JobAttributes,
    JobExecutor,
    JobExecutorConfig,
    JobSpec,
    JobState,
    ResourceSpecV1,
    SubmitException,
)

from nodelease import Client, NodeleaseError, UnavailableError
from nodelease.verify.waiting import wait_until
from tests.documentation import find_code_block, run_script

TIMEOUT = timedelta(seconds=120)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(3, 2, replicas=1, policy={"urgent_headroom_nodes": 0})


@pytest.fixture
def executor(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    config = JobExecutorConfig(work_directory=tmp_path / "psij")
    return JobExecutor.get_instance("nodelease", url=str(cluster.client_config_path), config=config)


def submit_job(executor, script, **fields):
    executor.submit(job := Job(JobSpec("/bin/bash", ["-c", script], **fields)))
    return job


def test_ranks_get_their_nodes_and_variables(executor, monkeypatch):
    monkeypatch.setenv("PREFIX", "scan")
    job = submit_job(
        executor,
        'echo $NODELEASE_NODE "$SAMPLE" $(wc -l < $PSIJ_NODEFILE)',
        resources=ResourceSpecV1(node_count=2, processes_per_node=2, memory=2**20),
        environment={"SAMPLE": "${PREFIX}-'$(date)'"},
        launcher="srun",
        stdout_path=Path("out.txt").absolute(),
    )
    assert job.wait(TIMEOUT).state == JobState.COMPLETED
    lines = [line.split() for line in Path("out.txt").read_text().splitlines()]
    assert (len(lines), len({words[0] for words in lines})) == (4, 2)
    assert {tuple(words[1:]) for words in lines} == {("scan-'$(date)'", "4")}


def test_many_jobs_report_their_states_and_exit_codes(executor):
    states = {}
    executor.set_job_status_callback(lambda job, status: states.setdefault(job.id, []).append(status.state))
    jobs = [submit_job(executor, f"until [ -e go ]; do sleep 0.05; done; exit {code}") for code in range(7)]
    assert set(executor.list()) == {job.native_id for job in jobs}
    executor.attach(attached := Job(), jobs[3].native_id)
    jobs.pop().cancel()
    Path("go").touch()
    assert [job.wait(TIMEOUT).exit_code for job in (*jobs, attached)] == [0, 1, 2, 3, 4, 5, 3]
    # PSI/J wakes a waiting thread before it calls the callback.
    wait_until(lambda: all(states[job.id][-1].final for job in jobs), TIMEOUT.seconds, "the callbacks")
    assert states[jobs[0].id] == [JobState.QUEUED, JobState.ACTIVE, JobState.COMPLETED]
    assert [each[-1] for each in list(states.values())].count(JobState.CANCELED) == 1
    assert executor.list() == []


def test_deadline_makes_an_urgent_request(cluster, executor):
    attributes = JobAttributes(custom_attributes={"nodelease.deadline_s": "1m", "nodelease.id": "scan"})
    job = submit_job(executor, "true", attributes=attributes)
    assert (job.native_id, job.wait(TIMEOUT).state) == ("urgent:scan", JobState.COMPLETED)
    with Client(cluster.client_config_path) as client:
        assert client.get_urgent("scan").status == "granted"
    attributes = JobAttributes(custom_attributes={"nodelease.deadline_s": "1m"})
    refused = submit_job(executor, "true", attributes=attributes, resources=ResourceSpecV1(node_count=4))
    assert refused.wait(TIMEOUT).state == JobState.FAILED and refused.status.message


def test_invalid_job_names_the_cause(executor):
    with pytest.raises(InvalidJobException, match="queue_name"):
        submit_job(executor, "true", attributes=JobAttributes(queue_name="debug"))
    with pytest.raises(SubmitException, match="exceeds the cluster's 3 nodes"):
        submit_job(executor, "true", resources=ResourceSpecV1(node_count=4))
    executor.attach(job := Job(), "job:missing")
    assert "does not exist" in job.wait(TIMEOUT).message
    assert "missing.sh" in submit_job(executor, "true", pre_launch=Path("missing.sh")).wait(TIMEOUT).message


def test_documented_example(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("NODELEASE_CONFIG", str(cluster.client_config_path))
    assert run_script(find_code_block("docs/integrations.md", "python", "import psij")) == "COMPLETED\n"


def test_job_whose_answer_was_lost_can_be_submitted_again(executor, monkeypatch):
    def lose_answer(*arguments, submit_job=Client.submit_job, **options):
        submit_job(*arguments, **options)
        raise UnavailableError("no answer")

    job = Job(JobSpec("/bin/bash", ["-c", "echo ran >> runs"]))
    with monkeypatch.context() as patch:
        patch.setattr(Client, "submit_job", lose_answer)
        with pytest.raises(SubmitException):
            executor.submit(job)
    executor.submit(job)
    assert (job.wait(TIMEOUT).state, Path("runs").read_text()) == (JobState.COMPLETED, "ran\n")


def test_arguments_and_variables_keep_their_bytes_and_names(executor):
    value, path = "a\r\n'b", Path("out.txt").absolute()
    environment = {"TABLE": value, "a.b": value, "UID": "77"}
    arguments = ["-c", 'printf %s "$0"; printenv TABLE a.b UID', value]
    executor.submit(job := Job(JobSpec("/bin/bash", arguments, environment=environment, stdout_path=path)))
    assert job.wait(TIMEOUT).state == JobState.COMPLETED
    assert path.read_bytes().decode() == f"{value}{value}\n{value}\n77\n"


def test_error_of_one_job_does_not_hide_the_others(executor, monkeypatch):
    def fail_lookup(*_):
        raise NodeleaseError("the lookup has failed")

    with monkeypatch.context() as patch:
        patch.setattr(Client, "get_urgent", fail_lookup)
        executor.attach(attached := Job(), "urgent:missing")
        status = submit_job(executor, "true").wait(TIMEOUT)
        assert status and status.state == JobState.COMPLETED and not attached.status.final
    assert attached.wait(TIMEOUT).state == JobState.FAILED


def test_job_that_has_left_the_history_keeps_its_state(start_module_cluster, tmp_path):
    policy = {"urgent_headroom_nodes": 0, "history_record_count": 1}
    path = start_module_cluster(1, 1, replicas=1, policy=policy).client_config_path
    config = JobExecutorConfig(work_directory=tmp_path)
    executor = JobExecutor.get_instance("nodelease", url=str(path), config=config)
    jobs = [submit_job(executor, script, directory=tmp_path) for script in ("true", "false", "true", "true")]
    states = [job.wait(TIMEOUT).state for job in jobs]
    for job, state in zip(jobs[:2], states, strict=False):
        executor.attach(attached := Job(), job.native_id)
        assert attached.wait(TIMEOUT).state == state and "details are deleted" in attached.status.message
    assert states[:2] == [JobState.COMPLETED, JobState.FAILED]
