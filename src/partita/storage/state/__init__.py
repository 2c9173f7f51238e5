"""What later jobs can reuse. All of it can be recomputed. See docs/internals/state.md."""
