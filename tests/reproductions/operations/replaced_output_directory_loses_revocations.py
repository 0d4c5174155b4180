"""After the replacement of `output_directory`, a restore revives revoked tokens.

Steps: the operator makes a backup and revokes a token. The operator then replaces `output_directory` by an
    empty one with `.schedulers/`, as docs/administration.md allows. The site runs on, and the operator later
    restores the backup. The control run keeps the directory.
Promise: SEC-4, and docs/store.md ("Tokens stay revoked").
Expected: the running schedulers, which know the revocation, write its record again as they do their markers.
Got: the restore succeeds without a warning, and the token is valid again.
Cause: `save_revocations` in scheduler/service/revocations.py never checks a digest in `saved_digests` again.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import call_or_none, start_site
from support import Client, Result, require_control, run_reproduction, wait_until


def check_revocation(site, is_replaced):
    secret, token = site.client.create_token("nobody", "admin")
    config_path = site.client_config_path.with_name("leaked.toml")
    config_text = site.client_config_path.read_text().partition("token =")[0]
    config_path.write_text(f'{config_text}token = "{secret}"\n')
    backup_path = site.create_backup()
    site.client.revoke_token(token.id)
    wait_until(lambda: any(Path("output").glob(f".revoked-tokens-v1/{token.id}*")), "the record existed")
    if is_replaced:
        Path("output").rename("former-output")
        Path("output/.schedulers").mkdir(parents=True, exist_ok=True)
    time.sleep(10)
    site.restore_backup(backup_path)
    is_accepted = call_or_none(Client(config_path).list_tokens) is not None
    return Result(not is_accepted, f"with {is_replaced=}, the revoked token {is_accepted=} after the restore")


def check_revocations():
    with start_site(store_count=1) as site:
        require_control(check_revocation(site, is_replaced=False))
        return check_revocation(site, is_replaced=True)


run_reproduction(check_revocations)
