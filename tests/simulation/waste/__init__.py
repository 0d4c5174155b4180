"""Urgent requests against single tasks: the production scheduler, pilots and fences on virtual time."""
