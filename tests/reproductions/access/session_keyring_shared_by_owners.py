"""All owners of a node share the agent's session keyring, so a job reads the keys of another user's earlier
job.

Steps: the agent starts with a session keyring of its own, which is systemd's default for a system unit
    (`KeyringMode=private`). One user's job adds a key to its session keyring, as `keyctl add user NAME DATA
    @s` or a Kerberos cache of the type `KEYRING:session:` does. Another user's job then searches its own
    session keyring on that node. In the control, the agent has no session keyring.
Promises: NODE-1 (a new owner finds nothing of the former one) and SEC-1.
Expected: the second job finds no key.
Got (0.4.0): it read the key's content.
Cause: neither agent/containment/namespaces.py:33 nor agent/account.py:43 joins a new session keyring. A
    process possesses the one that it inherits, whatever its user id.
"""

import ctypes
import platform
import subprocess
from pathlib import Path

from _helpers import ANA, BEN, run_isolated_reproduction, start_site
from support import Result, require_control, require_setup

KEYCTL_NUMBERS = {"x86_64": 250, "aarch64": 219}
KEYCTL_JOIN_SESSION_KEYRING = 1
SOURCE = r"""
#include <linux/keyctl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(int argc, char **argv) {
    char content[64] = "";
    if (argc > 1)
        return syscall(SYS_add_key, "user", "ticket", argv[1], strlen(argv[1]), KEY_SPEC_SESSION_KEYRING) < 0;
    long key = syscall(SYS_keyctl, KEYCTL_SEARCH, KEY_SPEC_SESSION_KEYRING, "user", "ticket", 0);
    if (key > 0)
        syscall(SYS_keyctl, KEYCTL_READ, key, content, sizeof content - 1);
    puts(content);
    return 0;
}
"""


def check_handoff(program):
    with start_site(1, settings="[policy]\nurgent_headroom_nodes = 0\n") as site:
        ana, ben = site.create_client(ANA), site.create_client(BEN)
        first_job = ana.wait_for_job(ana.submit_job([program, "credential"], nodes=1, walltime_s=20).id)
        second_job = ben.wait_for_job(ben.submit_job([program], nodes=1, walltime_s=20).id)
        require_setup(first_job.state == second_job.state == "succeeded", "a job has failed")
        content = ben.read_job_logs(second_job.id).strip()
        return Result(not content, f"the job of {BEN} has read {content=} from the key of {ANA}")


def check_session_keyring():
    program = str(Path("keys").absolute())
    subprocess.run(["gcc", "-x", "c", "-o", program, "-"], input=SOURCE, text=True, check=True)
    libc = ctypes.CDLL(None)
    keyctl_number = KEYCTL_NUMBERS[platform.machine()]
    if "_ses:" not in Path("/proc/keys").read_text():  # Otherwise this script may have inherited one.
        require_control(check_handoff(program))
    require_setup(libc.syscall(keyctl_number, KEYCTL_JOIN_SESSION_KEYRING, None) > 0, "keyctl has failed")
    return check_handoff(program)


run_isolated_reproduction(check_session_keyring)
