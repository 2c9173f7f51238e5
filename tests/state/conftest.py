import pytest

from tests.state.corpus import Corpus


@pytest.fixture
def corpus(tmp_path):
    corpus = Corpus(tmp_path)
    for name in "mnop":
        corpus.write_pages(f"pages/{name}")
    corpus.write_pages("blocklist/a", 5)
    return corpus
