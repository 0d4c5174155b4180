"""A token for a second name of user id 0 runs commands as root, although `admin_user` is `nobody`.

Steps: the nodes have an account with user id 0 whose name is not `root`. The administrator creates a token
    for it, which runs `id -u`. The control is an ordinary account.
Promise: SEC-1: no token can name `root` unless `admin_user` does.
Expected: the command does not run.
Got: it ran with user id 0.
Cause: `create_token` in api/authentication.py compares only the name, and agent/account.py accepts any id.
"""

from _helpers import ANA, add_account, create_user_directory, run_isolated_reproduction, start_site
from support import Result, read_words, require_setup

ALIAS = "access_root_alias"


def read_user_id(site, user):
    path = create_user_directory(f"home-{user}", user) / "id"
    client = site.create_client(user, "admin")
    argv = ["sh", "-c", f"id -u >{path}"]  # The program check would reject it before the node's own guard.
    request = client.request_urgent(argv, nodes=1, deadline_s=20, walltime_s=20, check_program=False)
    request = client.wait_for_urgent(request.id, timeout_s=40)
    return read_words(path), request.reason


def check_root_alias():
    add_account(ALIAS, 0)
    with start_site(1) as site:
        user_ids, reason = read_user_id(site, ALIAS)
        control_ids, control_reason = read_user_id(site, ANA)
        require_setup(control_ids not in ([], ["0"]), f"the control had {control_ids=}: {control_reason}")
        return Result(not user_ids, f"the command of {ALIAS} printed {user_ids=}, with {reason=}")


run_isolated_reproduction(check_root_alias)
