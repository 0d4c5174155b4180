import os
import pwd

import pytest

from nodelease.agent.account import Account


@pytest.mark.parametrize(("user", "is_refused"), [("root", False), ("toor", True)])
def test_only_the_name_root_gets_user_id_0(monkeypatch, user, is_refused):
    monkeypatch.setattr(os, "geteuid", lambda: 0)
    monkeypatch.setattr(pwd, "getpwnam", lambda name: pwd.struct_passwd((name, "x", 0, 0, "", "/", "")))
    assert bool(Account(user).error) == is_refused
