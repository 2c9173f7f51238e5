"""Turn WET files into shuffled shards of GPT-2 tokens: the distinct English pages that a model finds educational.

Needs: pip install warcio py3langid onnxruntime 'tokenizers>=1' huggingface_hub
Usage: python -m examples.wet_pipeline 'crawl/*.warc.wet.gz' OUTPUT_DIRECTORY [--storage DIRECTORY]
"""

import argparse
import functools
from pathlib import Path

import numpy as np
import pyarrow as pa

import partita

PAGE_SCHEMA = pa.schema({"url": pa.string(), "fetched_at": pa.string(), "text": pa.string()})
MODEL_NAME = "Xenova/all-MiniLM-L6-v2"
TOKENIZER_NAME = "openai-community/gpt2"
TOPIC = "A lesson that explains science, mathematics or history to students."
MODEL_TOKEN_COUNT = 64
MIN_SCORE = 0.1
QUERY = """
WITH newest AS (
    FROM {0} QUALIFY row_number() OVER (PARTITION BY url ORDER BY fetched_at DESC, md5(text)) = 1
), english AS (
    FROM newest WHERE detect_language(left(text, 500)) = 'en'
), distinct_pages AS (
    FROM english QUALIFY row_number() OVER (PARTITION BY md5(text) ORDER BY url) = 1
)
SELECT url, score_texts(text) AS score, tokenize_texts(text) AS tokens FROM distinct_pages WHERE score >= {min_score}
"""


def parse_wet(file):
    from warcio import ArchiveIterator

    # warcio stops silently at a truncation, and also catches the EOFError of the module gzip.
    with pa.input_stream(file, compression="gzip") as stream:
        for record in ArchiveIterator(stream):
            if record.rec_type == "conversion":
                headers, text = record.rec_headers, record.content_stream().read().decode(errors="replace")
                yield headers["WARC-Target-URI"], headers["WARC-Date"], text


@functools.cache
def load_language_identifier():
    from py3langid.langid import MODEL_FILE, LanguageIdentifier

    return LanguageIdentifier.from_model_file(MODEL_FILE)


def detect_language(text: str) -> str:
    return load_language_identifier().classify(text)[0]


@functools.cache
def load_model():
    import onnxruntime
    from tokenizers import Padding, Tokenizer, Truncation

    tokenizer = Tokenizer.from_file(partita.get_file_path("tokenizer.json"))
    tokenizer.truncation, tokenizer.padding = Truncation(MODEL_TOKEN_COUNT), Padding(length=MODEL_TOKEN_COUNT)
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1  # A task has one core.
    return tokenizer.compile(), onnxruntime.InferenceSession(partita.get_file_path("model.onnx"), options)


def score_texts(texts):
    """Returns the cosine similarity of each text to TOPIC."""
    tokenizer, model = load_model()
    encodings = tokenizer.encode_batch([TOPIC, *texts.to_pylist()])
    ids, mask = np.array([item.ids for item in encodings]), np.array([item.attention_mask for item in encodings])
    (states,) = model.run(None, {"input_ids": ids, "attention_mask": mask, "token_type_ids": np.zeros_like(ids)})
    embeddings = (states * mask[:, :, None]).sum(axis=1)
    embeddings /= np.linalg.norm(embeddings, axis=1, keepdims=True)
    return embeddings[1:] @ embeddings[0]


@functools.cache
def load_tokenizer(specification: str):
    from tokenizers import Tokenizer

    return Tokenizer.from_str(specification).compile()


def tokenize_texts(specification: str, texts):
    return [item.ids for item in load_tokenizer(specification).encode_batch(texts.to_pylist())]


def download_models() -> list[str]:
    """Returns the paths of the model, its tokenizer and that of GPT-2. Only the submitter needs the hub."""
    from huggingface_hub import hf_hub_download

    names = [(MODEL_NAME, "onnx/model.onnx"), (MODEL_NAME, "tokenizer.json"), (TOKENIZER_NAME, "tokenizer.json")]
    return [hf_hub_download(*name) for name in names]


def define_pipeline(session: "partita.Session", pattern: str) -> "partita.Dataset":
    *model_paths, tokenizer_path = download_models()
    session.create_function("detect_language", detect_language, version="1", memory="200MB")
    session.create_function(
        "score_texts",
        score_texts,
        ["VARCHAR"],
        "FLOAT",
        kind="arrow",
        files=model_paths,
        version="1",
        memory="500MB",
        resources={"gpu": 1},
        batch_size=32,
        cache=True,
    )
    # Sent as a value, because the files of one module's functions need different names.
    tokenize = functools.partial(tokenize_texts, Path(tokenizer_path).read_text(encoding="utf-8"))
    session.create_function("tokenize_texts", tokenize, ["VARCHAR"], "INTEGER[]", kind="arrow", version="1")
    return session.sql(QUERY, session.read_files(pattern, parse_wet, PAGE_SCHEMA, version="1"), min_score=MIN_SCORE)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern")
    parser.add_argument("output_directory")
    parser.add_argument("--storage", help="of a shared cluster, which keeps the scores for later runs")
    parser.add_argument("--shards", type=int, default=16)
    arguments = parser.parse_args()
    with partita.connect(arguments.storage) as session:
        tokens = define_pipeline(session, arguments.pattern)
        job = tokens.write_parquet(arguments.output_directory, shards=arguments.shards, shuffle_seed=1, overwrite=True)
        print(f"Wrote {job.get_status().output_row_count:,} pages")
