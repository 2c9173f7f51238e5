"""Cuts a plan at its exchanges into stages."""
