"""A restore makes a token valid again that was revoked after the backup.

Steps: two tokens are created, a backup is made, and one of them is revoked. After the 5 s in which a
    revocation takes effect, the backup is restored. The other token is the control.
Promise: SEC-4.
Expected: the revoked token is rejected.
Got (0.4.0): it is accepted.
Cause: only the store recorded the revocation.
"""

import json
import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import call_or_none, start_site
from support import Client, Result, require_setup, run_reproduction


def check_restore():
    with start_site(0) as site:
        kept, revoked = (
            json.loads(site.run_cli("--json", "token", "create", name).stdout) for name in ("ana", "ben")
        )
        backup_path = site.create_backup()
        site.client.revoke_token(revoked["id"])
        time.sleep(5)
        site.restore_backup(backup_path)

        def is_accepted(token):
            path = site.client_config_path.with_name("user.toml")
            text = site.client_config_path.read_text()
            path.write_text(re.sub(r"(?m)^token = .*", f'token = "{token["token"]}"', text))
            return call_or_none(Client(path).get_status) is not None

        require_setup(is_accepted(kept), "the token that was not revoked is rejected")
        is_valid = is_accepted(revoked)
        return Result(not is_valid, f"after the restore, the revoked token {is_valid=}")


run_reproduction(check_restore)
