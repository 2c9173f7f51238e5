"""Keeps wide columns out of exchanges."""
