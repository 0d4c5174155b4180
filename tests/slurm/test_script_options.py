"""The `#SBATCH` options that the scheduler's choice of nodes cannot honour."""

import pytest

from nodelease.integrations.slurm.scripts import BatchScript
from nodelease.protocol.errors import InvalidInputError


def create_script(options):
    return BatchScript("scan.sh", f"#!/bin/sh\n#SBATCH {options}\ntrue\n".encode())


@pytest.mark.parametrize(
    ("options", "name"),
    [
        ("--nodelist=n2", "--nodelist"),
        ("-w n[1-2]", "--nodelist"),
        ("-Fhosts", "--nodefile"),
        ("--contiguous", "--contiguous"),
        ("--dep afterok:7", "--dependency"),
        ("-d singleton", "--dependency"),
        ("--constraint=[a|b]", "--constraint"),
        ("--constraint 'b*1'", "--constraint"),
        ("-Cb*1", "--constraint"),
        ("-C [a|b]", "--constraint"),
    ],
)
def test_option_that_cannot_be_honoured_is_rejected(options, name):
    with pytest.raises(InvalidInputError, match=f"#SBATCH {name}"):
        create_script(options)


@pytest.mark.parametrize("options", ["-C a|b --exclude=n[1-2]", "--constraint=a -x n[1-2] --nodes=2 -D /a"])
def test_constraint_on_each_node_is_accepted(options):
    assert create_script(options).has_option("--constraint", "-C")
