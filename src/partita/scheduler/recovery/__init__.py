"""Retries, stalls and checkpoints."""
