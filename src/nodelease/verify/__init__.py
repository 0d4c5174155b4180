"""An independent check of the promises, from the evidence of probe processes and of clients."""
