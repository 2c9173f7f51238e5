"""Checks Partita's guarantees from the outside: records what clients send and see during faults, then checks it.

Nothing here imports partita. See docs/reference/guarantees.md.
"""
