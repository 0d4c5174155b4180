# A reload accepted a missing `oidc_ca_file`

An independent test of the operator's tools mistyped that path. The reload succeeded, and each OIDC token was then `unavailable`.

Only the next fetch of the keys opened the file. Schedulers and service hosts now load it before they accept a reload. It costs nothing.

Test: `test_scheduler_refuses_a_reload_with_a_missing_oidc_authority` in `tests/administration/test_reload.py`.
