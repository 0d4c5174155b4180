"""A restore revives a token whose revocation was acknowledged just before the schedulers stopped.

Steps: the operator makes a backup, revokes a leaked token, and at once restores the backup as docs/store.md
    says. The control run waits 3 s between the revocation and the restore.
Promise: SEC-4, and docs/store.md ("Tokens stay revoked").
Expected: the token is rejected after the restore.
Got: it is valid again, and nothing warns of that.
Cause: `revoke_token` answers before the record is in `output_directory`. `save_revocations` in
    scheduler/service/revocations.py writes it only every 2 s, and not when the scheduler stops.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import call_or_none, start_site
from support import Client, Result, require_control, run_reproduction

ROUND_COUNT = 2  # The periodic write can happen to fall between the revocation and the stop.


def check_revocation(site, delay_s):
    secret, token = site.client.create_token("nobody", "admin")
    config_path = site.client_config_path.with_name("leaked.toml")
    config_text = site.client_config_path.read_text().partition("token =")[0]
    config_path.write_text(f'{config_text}token = "{secret}"\n')
    backup_path = site.create_backup()
    site.run_cli("token", "revoke", token.id)
    time.sleep(delay_s)
    site.restore_backup(backup_path)
    is_accepted = call_or_none(Client(config_path).list_tokens) is not None
    return Result(not is_accepted, f"with {delay_s=} before the restore, the revoked token {is_accepted=}")


def check_revocations():
    with start_site(store_count=1, scheduler_count=3) as site:
        require_control(check_revocation(site, 3))
        for _ in range(ROUND_COUNT):
            if not (result := check_revocation(site, 0)).is_correct:
                break
        return result


run_reproduction(check_revocations)
