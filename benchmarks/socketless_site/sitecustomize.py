"""With this directory in PYTHONPATH, replicas, gateways and pilots reach model agents over shared links."""

from shared_links import replace_agent_transports

replace_agent_transports()
