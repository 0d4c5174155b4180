"""A step does not see an entry of /tmp that it names, so what it writes there is lost.

Steps: a user's job runs, and the machine has the user's directory /tmp/out. The user runs
    `job exec ID -- install -D input /tmp/out/step`. The control is a job with the same command.
Promise: NODE-2. An existing entry of /tmp stays visible if the command names it in its arguments.
Expected: /tmp/out/step exists on the machine.
Got (0.4.0): the step had exit code 0, and the file did not exist.
Cause: agent/ranks.py:63 has the init mount only what the run's own command names, and
    launch/step_processes.py starts each step without the init.
"""

import secrets
import shutil

from _helpers import ANA, create_user_directory, run_isolated_reproduction, start_site
from support import Result, require_setup, run_cli, wait_until

from nodelease import Client


def check_step():
    with start_site(3) as site:
        (site.directory / "input").write_text("data")
        ana = Client(config_path := site.create_token(ANA)[2])
        directory = create_user_directory(f"/tmp/out-{secrets.token_hex(8)}", ANA)
        try:
            command = ("install", "-D", "input")
            ana.wait_for_job(ana.submit_job([*command, f"{directory}/job"], nodes=1, walltime_s=20).id)
            require_setup((directory / "job").exists(), "the control has written no file")
            ana.submit_job(["sleep", "60"], nodes=1, walltime_s=60, id="batch")
            wait_until(
                lambda: [rank.state for rank in ana.get_job("batch").ranks] == ["running"], "the job ran"
            )
            run_cli(
                "job",
                "exec",
                "batch",
                "--config",
                config_path,
                "--",
                *command,
                directory / "step",
                check=True,
            )
            has_file = (directory / "step").exists()
        finally:
            shutil.rmtree(directory)
        return Result(has_file, f"the step has exit code 0, and the machine {has_file=}")


run_isolated_reproduction(check_step)
