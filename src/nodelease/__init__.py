"""Node-by-node negotiation between a cluster scheduler and pilot workflow systems."""
