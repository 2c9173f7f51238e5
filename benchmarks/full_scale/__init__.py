"""The main job at its full size, on real drivers with synthetic tasks."""
