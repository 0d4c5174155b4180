"""From #SBATCH lines to the fields of a run, and from srun's options to the GPUs of its tasks."""

import os

import msgspec
import pytest

from nodelease.integrations.sbatch import srun
from nodelease.integrations.sbatch.step_table import StepEntry, Usage
from nodelease.launch.environment import create_rank_variables
from nodelease.launch.layout import RunContext, Step
from nodelease.launch.messages import ChannelMessage, StartStep
from nodelease.protocol.batch_scripts import MAX_SCRIPT_BYTES, translate_script
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.inheritance import Inheritance, pack_variables, unpack_variables
from nodelease.protocol.launch import RunAccess
from nodelease.protocol.message import Command
from nodelease.protocol.srun_options import IGNORED_NAMES_VARIABLE, parse_arguments

COMMAND = Command(
    ("job.sh",), "/data", inheritance=Inheritance(variables=pack_variables({b"A": b"1", b"B": b"2"}))
)


def translate_options(options, fields=None, *, is_urgent=False, **arguments):
    content = f"#!/bin/sh\n#SBATCH -t 1\n#SBATCH {options}\necho\n".encode()
    return translate_script(content, COMMAND, fields or {}, is_urgent=is_urgent, **arguments)


@pytest.mark.parametrize(
    ("options", "expected_fields"),
    [
        ("-t 90", {"walltime_s": 5400, "nodes": 1}),
        ("--time 1:30", {"walltime_s": 120}),
        ("--time=01:30:00", {"walltime_s": 5400}),
        ("-t2-3", {"walltime_s": 51 * 3600}),
        ("--tim=1-0:30", {"walltime_s": 88_200}),
        ("-N2-4", {"nodes": 2}),
        ("-N 4 -n 2", {"nodes": 2, "ranks_per_node": 1}),
        ("-n 7 --tasks-per-node 3", {"nodes": 3, "ranks_per_node": 3}),
        ("--mem=4gb", {"memory_mb": 4096}),
        ("--mem-per-cpu=100M -c 3 --ntasks-per-node=2", {"memory_mb": 600}),
        ("--gres=gpu", {"gpus": 1}),
        ("-N 2 -G 5", {"gpus": 3}),
        ("--gpus-per-task=2 --ntasks-per-node=2", {"gpus": 4}),
        ("--signal=B:sigusr1", {"signal_number": 10, "notice_s": 60, "signal_target": "main"}),
        ("--no-requeue --requeue --exclusive=user --mail-type=none", {"restarts": 5}),
        ("-d afterany:a,afternotok:b", {"after": ["any:job:a", "notok:job:b"]}),
        ("-a 1-9%2 -d afterok:a:b,afterok:c", {"array": "1-9%2", "after": ["job:a", "job:b", "job:c"]}),
    ],
)
def test_options_become_fields(options, expected_fields):
    assert translate_options(options).items() >= expected_fields.items()


def test_account_of_the_script_is_charged_unless_another_is_given():
    assert translate_options("-A tomo")["account"] == "tomo"
    assert translate_options("--account=tomo", {"account": "saxs"})["account"] == "saxs"


def test_node_range_of_a_request_is_its_minimum():
    fields = translate_options("-N 2-4 -n 8", is_urgent=True)
    assert (fields["min_nodes"], fields["nodes"], fields["ranks_per_node"]) == (2, 4, 4)


def test_given_fields_override_the_script():
    given = {"nodes": 3, "walltime_s": 5, "gpus": 0, "restarts": 0, "ranks_per_node": 1, "array": "1"}
    fields = translate_options(
        "-N 2 -n 8 -t 0 -G 2 --requeue -a 1-5 -D sub", given, working_directory="/other"
    )
    assert fields.items() >= given.items() and fields["command"].working_directory == "/other"


def test_export_narrows_the_inherited_variables_unless_the_submitter_has():
    command = translate_options("--export=A,C=3 -D sub")["command"]
    assert (unpack_variables(command.inheritance), command.environment["C"]) == ({"A": "1"}, "3")
    assert command.working_directory == "/data/sub"
    assert (
        translate_options("--export=NONE", inherits_as_given=True)["command"].inheritance
        == COMMAND.inheritance
    )


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (
            "-p gpu --qos=high -C a100 --contiguous",
            "--partition, --qos, --constraint, --contiguous; remove them",
        ),
        ("--time-min=5", "--ignore-sbatch time-min"),
        ("--mail-type=END", "--mail-type"),
        ("--gres=gpu:a100:2", "--gres='gpu:a100:2' is not supported"),
        ("-t UNLIMITED", "--time='UNLIMITED'"),
        ("-t 0", "--time='0'"),
        ("--nodes = 2", "'2' is not an option"),
        ("\u2013nodes=2", "is not an option"),
        ("hetjob", "'hetjob' is not an option"),
        ("--nodes=$COUNT", r"--nodes='\$COUNT'"),
        ("-J 'scan", "no closing quotation"),
        ("-o", "--output has no value"),
        ("-n 64", "add #SBATCH --nodes or --ntasks-per-node"),
        ("-N 2 -n 5 --ntasks-per-node=2", "--ntasks=5 does not match"),
        ("-d singleton", "write afterok:ID"),
        ("-n 8 --gpus-per-task=1", "with GPUs does not tell"),
        ("--signal=R:USR1", "--signal"),
        ("-m cyclic", "--distribution"),
    ],
)
def test_option_that_cannot_be_honored_is_refused_by_name(options, message):
    with pytest.raises(InvalidInputError, match=f"the script job.sh: .*{message}"):
        translate_options(options)


def test_ignored_options_have_no_effect():
    fields = translate_options("-p gpu --gres=gpu:a100:2 --qos x", ignored_names=["-p, gres", "--qos"])
    assert fields | {"command": None} == translate_options("") | {"command": None}


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"#SBATCH -t 1\necho\n", "#!INTERPRETER"),
        (b"#!/bin/sh\r#SBATCH -t 1\recho\r", "#!INTERPRETER"),
        ("#!/bin/sh\n".encode("utf-16"), "NUL character"),
        (b"#!/bin/sh\necho\n#SBATCH -t 1\n", "no #SBATCH --time"),
        (b"#!/bin/sh\n#SBATCH -t 1\n#SBATCH: -N 2\n", "':' is not an option"),
        (b"#!/bin/sh\n#PBS -l nodes=2\n", "#PBS lines"),
        (b"#!/bin/sh\n#SBATCH -t 1 -a 1-2\n", "--array applies to a job"),
        (b"#!/bin/sh\n" + b"#SBATCH -t 1\n" * 5000, "MAX_DIRECTIVE_BYTES"),
        (b"#!/bin/sh\n" + b"\n" * MAX_SCRIPT_BYTES, "MAX_SCRIPT_BYTES"),
        (b"#!/bin/sh\n#SBATCH -t 1\n:" + os.urandom(150_000).hex().encode(), "MAX_PACKED_BYTES"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_invalid_script_is_refused_with_the_cause(content, message):
    with pytest.raises(InvalidInputError, match=message):
        translate_script(content, COMMAND, {}, is_urgent=True)


@pytest.mark.parametrize("lf_line_count", [0, 1])
def test_script_as_an_editor_saves_it_equals_the_clean_one(lf_line_count):
    content = b"#!/bin/sh\n\n#SBATCH\t-t 1 # caf\xe9\necho\n"
    saved_content = b"\xef\xbb\xbf\r\n" + content.replace(b"\n", b"\r\n").replace(b"\r", b"", lf_line_count)
    clean, saved = (translate_script(each, COMMAND, {}, is_urgent=False) for each in (content, saved_content))
    assert clean == saved and clean["walltime_s"] == 60


@pytest.mark.parametrize(
    ("arguments", "expected_devices"),
    [
        ("-n2 --overlap", ["a,b,c,d"] * 2),
        ("-n2 --exact --gres=gpu:2", ["b,c"] * 2),
        ("-n2 --exact --gpus-per-task=1", ["b", "c"]),
        ("-n1 --exact --gres=none", [""]),
        ("-n1 --exact --gpus=4", None),
    ],
)
def test_step_gets_the_gpus_that_no_other_step_has(monkeypatch, arguments, expected_devices):
    monkeypatch.setenv("SLURM_GPUS_ON_NODE", "4")
    monkeypatch.setenv("SLURM_CPUS_ON_NODE", "8")
    access = RunAccess(b"secret", ["n1"], ["n1:1"])

    def place_step(text, entries):
        options, _ = parse_arguments([*text.split(), "true"], {})
        placement = srun._Placement(options, access)
        return options, placement, placement.select_shares(Usage([] if "overlap" in options else entries))

    options, placement, shares = place_step(arguments, [StepEntry(1, place_step("-n1 -c1 -G1", [])[2])])
    if expected_devices is None:
        assert shares is None
        return
    variables = srun._create_step_variables(options, placement, 0, shares)
    step = Step("step", 0, 1, "n1", placement.task_counts[0], {})
    context = RunContext("n1", b"secret", step, COMMAND, {}, True, 1, [], list("abcd"))
    assert expected_devices == [
        create_rank_variables(context, step, rank, {}, is_launcher=False, step_variables=variables)[
            "CUDA_VISIBLE_DEVICES"
        ]
        for rank in range(step.ranks_per_node)
    ]


def test_directive_copied_from_a_web_page_is_read():
    content = "#!/bin/sh\n#SLURM options\n#SBATCH\N{NO-BREAK SPACE}-N\N{NO-BREAK SPACE}3\n".encode()
    assert translate_script(content, COMMAND, {"walltime_s": 1}, is_urgent=False)["nodes"] == 3


@pytest.mark.parametrize(
    ("options", "expected_counts"), [("-n 16", (1, 16)), ("-n 17", (2, 9)), ("-n 7 -c 5", (3, 3))]
)
def test_task_count_alone_gets_the_nodes_that_it_needs(options, expected_counts):
    fields = translate_options(options, slot_count=16)
    assert (fields["nodes"], fields["ranks_per_node"]) == expected_counts


@pytest.mark.parametrize(
    ("line", "expected_names"),
    [
        ("srun --distribution=block:block --hint=nomultithread ./app", "hint"),
        ("  time srun -n ${COUNT} -t 5 \\\n  --cpu-bind threads ./app", "cpu-bind,time"),
        ("srun -m cyclic true\nsrun -m block --gres=gpu:a100:1 true", "distribution,gres"),
        ('srun -u --cpu-bind=$BIND --mpi "$MPI" ./app --hint', None),
        ("srun -n 4 $OPTIONS ./app -v", None),
        ("srun --version\n# srun --hint=nomultithread ./app\necho srun --pty", None),
    ],
)
def test_literal_options_of_srun_are_checked_at_the_submission(line, expected_names):
    arguments = (f"#!/bin/sh\n{line}\n".encode(), COMMAND, {"walltime_s": 1})
    if expected_names:
        with pytest.raises(InvalidInputError, match=f"honor srun .* --ignore-sbatch {expected_names}$"):
            translate_script(*arguments, is_urgent=True)
    assert translate_script(*arguments, [expected_names or ""], is_urgent=True)


@pytest.mark.parametrize("text", ["-v", "-vv -t 5 --pty", "--hint x -O", "--cpu-bind=threads"])
def test_ignored_option_of_srun_leaves_the_command_and_the_honored_options(text):
    environment = {IGNORED_NAMES_VARIABLE: "verbose,time,pty,hint,overcommit,cpu-bind,output"}
    arguments = ["-o", "out", *text.split(), "python", "scan.py"]
    assert parse_arguments(arguments, environment) == ({"output": "out"}, ["python", "scan.py"])


def test_step_waits_for_the_memory_that_other_steps_have(monkeypatch):
    monkeypatch.setenv("SLURM_MEM_PER_NODE", "1000")
    monkeypatch.setenv("SLURM_CPUS_ON_NODE", "8")

    def select_shares(text, shares):
        options, _ = parse_arguments(["--exact", *text.split()], {})
        placement = srun._Placement(options, RunAccess(b"secret", ["n1"], ["n1:1"]))
        return placement.select_shares(Usage([StepEntry(1, shares)]))

    shares = select_shares("-n2 --mem-per-cpu=300", [])
    assert select_shares("-n1 --mem=400", shares) and not select_shares("-n1 --mem=401", shares)


def test_agent_of_an_earlier_release_cannot_decode_a_step_of_srun():
    step = Step("step", 0, 1, "n1", 1, {})
    data = msgspec.msgpack.encode(srun._SlurmStepClient._request_type(step, COMMAND))
    assert msgspec.msgpack.decode(data, type=ChannelMessage).step == step
    with pytest.raises(msgspec.ValidationError):
        msgspec.msgpack.decode(data, type=StartStep)
