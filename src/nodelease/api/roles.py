"""The role of a user whom MUNGE or the OIDC issuer has authenticated."""

from nodelease.api.unix_accounts import UnixAccount
from nodelease.config import NOBODY_USER_ID, SiteConfig
from nodelease.protocol.errors import ForbiddenError
from nodelease.protocol.resources import Principal, Role


def create_login_principal(config: SiteConfig, user: str, account: UnixAccount) -> Principal:
    auth = config.auth
    if account.user_id is None:
        raise ForbiddenError(f"{user=} has no Unix account on the head machines")
    if account.user_id == NOBODY_USER_ID:  # Also as `admin_user`, whose work any daemon would then own.
        raise ForbiddenError(f"{user=} is a system account that unrelated daemons share")
    if account.user_id < config.node.min_user_id and user != config.admin_user:
        raise ForbiddenError(
            f"{user=} is a system account: its id {account.user_id} is below "
            f"min_user_id={config.node.min_user_id}, and it is not admin_user"
        )
    groups_by_role: dict[Role, tuple[str, ...]] = {
        "admin": auth.admin_groups,
        "urgent": auth.urgent_groups,
        "user": auth.user_groups or (),
        "viewer": auth.viewer_groups,
    }
    role = next((role for role, groups in groups_by_role.items() if set(groups) & set(account.groups)), None)
    if role is None and auth.user_groups is not None:
        raise ForbiddenError(f"{user=} is in no Unix group to which the site's [auth] gives a role")
    quota = auth.urgent_node_quota if role == "urgent" else None
    has_default_quota = role == "urgent" and quota is None
    return Principal(user, role or "user", quota, has_default_quota, is_login=True, groups=account.groups)
