"""Tells whether the task API can authenticate calls. While it cannot, a client's silence proves nothing."""

import math

from nodelease.api.authentication import Authenticator, TokenStore
from nodelease.config import SiteConfig
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.resources import Principal

MAX_AUTHENTICATION_S = 0.5  # A client gives up on its call soon afterwards.
RETRY_ALLOWANCE_S = 5.0  # Between two tries, a client asks the leader for the pilot's address.


class MonitoredAuthenticator(Authenticator):
    """It observes the calls, so it covers the store, an OIDC issuer and the name service alike."""

    def __init__(self, config: SiteConfig, store_client: TokenStore) -> None:
        super().__init__(config, store_client)
        self._start_times_s: dict[object, float] = {}  # Of the calls in progress, oldest first.
        self._failed_at_s = -math.inf

    async def authenticate(self, secret: str) -> Principal:
        self._start_times_s[call := object()] = read_clock_s()
        try:
            return await super().authenticate(secret)
        except UnavailableError:
            self._failed_at_s = read_clock_s()
            raise
        finally:
            del self._start_times_s[call]

    def is_available(self, now_s: float) -> bool:
        oldest_start_s = next(iter(self._start_times_s.values()), now_s)
        return now_s - oldest_start_s < MAX_AUTHENTICATION_S and now_s - self._failed_at_s > RETRY_ALLOWANCE_S
