# User ids from 61184 were spared

- **Found by:** An independent test of access control.
- **Symptom:** A login of the id 62000 survived the handoff.
- **Cause:** The range was taken for systemd's dynamic users.
- **Fix:** Of that range, only `nobody` is spared.
- **Cost:** None known.
- **Tests:** `tests/reproductions/access/dedicated_spares_ordinary_user_ids.py`.
