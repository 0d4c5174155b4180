"""The Unix account of an owner's processes."""

import os
import pwd
from collections.abc import Callable
from typing import TypeVar

from nodelease import linux
from nodelease.protocol.message import Part

_Result = TypeVar("_Result")


class FileOwner(Part, frozen=True):
    user_id: int
    group_id: int
    group_ids: tuple[int, ...]


def create_base_environment(entry: pwd.struct_passwd | None) -> dict[str, str]:
    return {
        "PATH": os.environ.get("PATH", os.defpath),
        "HOME": entry.pw_dir if entry else "/",
        "USER": entry.pw_name if entry else str(os.geteuid()),
        "LANG": os.environ.get("LANG", "C.UTF-8"),
    }


def describe_root_alias(user: str, entry: pwd.struct_passwd) -> str:
    """Return an error if `user` is a second name of root, which the check of new tokens cannot recognize."""
    if entry.pw_uid == 0 and user != "root":
        return f"{user=} has user id 0, which only user='root' may have; use an ordinary account"
    return ""


class Account:
    """`user` under a root agent, and otherwise the agent's own account. Only the constructor can block."""

    def __init__(self, user: str) -> None:
        is_root, entry = os.geteuid() == 0, None
        self.error = ""  # Why nothing may run for `user`.
        self.file_owner: FileOwner | None = None  # None if the account is the agent's own.
        self.user = user
        try:
            entry = pwd.getpwnam(user) if is_root else pwd.getpwuid(os.geteuid())
        except (KeyError, ValueError):
            if is_root:
                self.error = f"{user=} has no account on this node, or its lookup has failed"
        if is_root and entry is not None:
            self.error = describe_root_alias(user, entry)
        if is_root and entry is not None and entry.pw_uid != 0:
            group_ids = linux.list_group_ids(entry.pw_name, entry.pw_gid)
            self.file_owner = FileOwner(entry.pw_uid, entry.pw_gid, group_ids)
        self.base_environment = create_base_environment(entry)

    def drop_privileges(self) -> None:
        """Make this process the account's for good. This clears the parent-death signal."""
        if (owner := self.file_owner) is None:
            return
        try:
            os.setgroups(owner.group_ids)
            os.setgid(owner.group_id)
            os.setuid(owner.user_id)
        except OSError as error:
            self.error = f"cannot become user={self.user!r}: {error}"
        # This process's memory is a copy of the agent's, with its key.
        linux.set_process_option(linux.PR_SET_DUMPABLE, 0)

    def switch_thread(self) -> None:
        """Give the calling thread the account's rights to files, or raise OSError.

        Its real and saved user ids stay root's, so the user can neither signal nor trace it. Without
        CAP_KILL, no signal would reach a command that has changed its real user id, as `sudo` does. The
        thread can also raise CAP_SYS_ADMIN for its namespaces, and CAP_DAC_OVERRIDE for its cgroups.
        """
        if (owner := self.file_owner) is not None and os.geteuid() != owner.user_id:
            linux.set_thread_groups(owner.group_ids)
            linux.set_thread_group_id(owner.group_id)
            linux.set_thread_user_ids(0, owner.user_id)
            linux.limit_capabilities(linux.CAP_KILL, linux.CAP_SYS_ADMIN, linux.CAP_DAC_OVERRIDE)

    def call_as_user(self, function: Callable[[], _Result]) -> _Result:
        """After `switch_thread`, call `function` with the account's real user id too.

        access(2) uses that id. A program that `function` starts keeps no id or capability of root's, because
        execve copies the effective user id to the saved one.
        """
        if (owner := self.file_owner) is None:
            return function()
        linux.set_thread_user_ids(owner.user_id, owner.user_id)
        try:
            return function()
        finally:
            linux.set_thread_user_ids(0, owner.user_id)
