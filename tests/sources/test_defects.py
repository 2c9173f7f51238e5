"""Only a file that is absent from a mounted file system counts as removed."""

import pytest

from partita.model.plan import InputFile
from partita.sources.defects import MISSING_DEFECT, is_defect_current
from partita.sources.versions import read_file_version


@pytest.mark.parametrize(
    ("missing_path", "expected"),
    [
        ("day=1/a", False),
        ("day=1/b", True),
        ("removed/hour=0/b", True),
        ("mount_point/b", False),
        ("mount_point/day=2/b", False),
        ("link/b", False),
    ],
)
def test_removal_needs_a_listed_file_below_the_same_directory(tmp_path, missing_path, expected):
    for name in ("day=1", "mount_point"):
        (tmp_path / name).mkdir()
    (tmp_path / "link").symlink_to("mount_point/day=2")
    (path := tmp_path / "day=1/a").write_text("listed")
    listing = [InputFile(str(path), planned_version=read_file_version(str(path)))]
    assert is_defect_current(str(tmp_path / missing_path), MISSING_DEFECT, listing) == expected
    path.write_text("another file")
    assert not is_defect_current(str(tmp_path / missing_path), MISSING_DEFECT, listing)
