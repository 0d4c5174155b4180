"""The scheduler's endpoints for accounts."""

import msgspec

from nodelease.protocol.accounts import Account, AccountSpec
from nodelease.scheduler.accounting.budgets import build_account
from nodelease.scheduler.api.call import Call
from nodelease.scheduler.api.upgrade_checks import require_feature


async def set_account(call: Call, body: AccountSpec) -> Account:
    if receipt := call.find_receipt():
        return msgspec.json.decode(receipt.result, type=Account)
    require_feature(call, "an account")
    account = build_account(call.scheduler.ledger, call.scheduler.set_account(body, call.now_s))
    call.save_receipt(account)
    return account


async def list_accounts(call: Call) -> list[Account]:
    """The roles `user` and `urgent` get only the accounts of which they are members."""
    principal, ledger = call.principal, call.scheduler.ledger
    members = {principal.user, *(f"@{group}" for group in principal.groups or ())}
    return [
        build_account(ledger, account)
        for _, account in sorted(ledger.accounting.accounts.items())
        if call.sees_all_users or not members.isdisjoint(account.record.members)
    ]


async def delete_account(call: Call, name: str) -> Account:
    if receipt := call.find_receipt():
        return msgspec.json.decode(receipt.result, type=Account)
    account = build_account(call.scheduler.ledger, call.scheduler.delete_account(name, call.now_s))
    call.save_receipt(account)
    return account
