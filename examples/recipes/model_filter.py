"""Keep the pages whose language a model identifies with confidence. Needs the package py3langid.

Usage: python -m examples.recipes.model_filter DATA_DIRECTORY OUTPUT_DIRECTORY
"""

import argparse
import functools

import partita

QUERY = """
FROM (SELECT *, unnest(detect_language(left(text, 200))) FROM read_parquet('{data}/pages/*.parquet'))
WHERE score >= 0.25 AND status = 200
"""
RESULT_TYPE = "STRUCT(detected_language VARCHAR, score DOUBLE)"


@functools.cache
def load_model():
    from py3langid.langid import MODEL_FILE, LanguageIdentifier

    return LanguageIdentifier.from_model_file(MODEL_FILE, norm_probs=True)


def detect_language(text: str) -> dict[str, object]:
    language, score = load_model().classify(text)
    return {"detected_language": language, "score": float(score)}


def filter_pages(session: "partita.Session", data_directory: str, output_directory: str) -> None:
    session.create_function("detect_language", detect_language, ["VARCHAR"], RESULT_TYPE, timeout=60, memory="200MB")
    session.sql(QUERY, data=data_directory).write_parquet(output_directory, compression="zstd", compression_level=1)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory")
    parser.add_argument("output_directory")
    arguments = parser.parse_args()
    with partita.connect() as session:
        filter_pages(session, arguments.data_directory, arguments.output_directory)
