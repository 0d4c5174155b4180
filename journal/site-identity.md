# Logins through MUNGE, and OIDC

## Problem

The SDK made 500 tokens in 8 s, but each had to be delivered and renewed, and lasted a year. Slurm and Flux use MUNGE, and facility APIs use OIDC.

## MUNGE

| Option | Result |
| --- | --- |
| A credential on every call, as in Slurm | A round trip to munged in each urgent request, on both sides, and a retry is a replay |
| A signed token without a record | No growth of the store, but it can be neither listed nor revoked |
| **A stored token, like any other** | Chosen. No call but the login has new code on its path. Each login deletes expired records, and a user has at most 100 |

The binding is 50 lines of `ctypes` on libmunge. Running `unmunge` would fork a leader of gigabytes for an unauthenticated caller.

The client makes the secret, and the credential carries its digest, so an intercepted credential yields nothing. The payload also names
the site's authorities. Otherwise another nodelease site with the same MUNGE key, which sees both the credential and later the secret, could log in here.
Each munged remembers only the credentials that it has decoded, so the token's key in the store is what refuses a replay at another replica.

A first design had no renewal. An `Executor` would then have lost its lease, and with it its tasks, after 12 hours. A session now logs in
again after half of the remaining time. One caller does so: 150 concurrent calls would otherwise use up the user's 100 logins.

## OIDC

PyJWT verifies the tokens. Its `PyJWKClient` blocks in `urllib`, so the keys are fetched with aiohttp, and only a token with an unknown key
waits for that. The default claim is `sub`, because some issuers let users edit `preferred_username`. The library is imported only if an
issuer is configured.

## Groups

The front end looks up each user's groups in a thread and caches them for a minute. A name service that hangs delays a user's first call by
0.25 s, and no later one.

## A login chooses its digest

A token's id is a prefix of its digest, so a user could log in with a digest that has the id of another token. `token revoke` then revoked that
decoy and reported success. A login with an existing id is now refused, and since that check is no transaction, a revocation applies to every token with the id.
