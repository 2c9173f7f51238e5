"""Typed relational operators and expressions."""
