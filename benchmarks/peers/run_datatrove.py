"""Run datatrove's four MinHash stages with their defaults: 5-word shingles, and 14 bands of 8 hashes."""

import tempfile

import pyarrow.parquet as pq
from arguments import create_parser
from datatrove.executor import LocalPipelineExecutor
from datatrove.pipeline.dedup import minhash
from datatrove.pipeline.readers import ParquetReader
from datatrove.pipeline.writers import ParquetWriter
from datatrove.utils.word_tokenizers import WordTokenizer


class SpaceTokenizer(WordTokenizer):
    """Splits as examples/pipeline.sql does. It is much faster than the default, spaCy."""

    sent_tokenize = span_tokenize = None

    def word_tokenize(self, text):
        return text.split()


def convert_page(reader, page, *_):
    """The default adapter replaces the id 0 by a string."""
    return {"text": page.pop("text"), "id": page.pop("page_id"), "metadata": page}


def main() -> None:
    args = create_parser(__doc__).parse_args()
    reader = ParquetReader(str(args.data_directory / "pages"), adapter=convert_page)
    schema = pq.read_schema(next((args.data_directory / "pages").glob("*.parquet")))
    schema = schema.set(0, schema.field("page_id").with_name("id"))
    writer = ParquetWriter(str(args.output_directory), compression=args.codec, expand_metadata=True, schema=schema)
    with tempfile.TemporaryDirectory() as work:
        stages = [
            ([reader, minhash.MinhashDedupSignature(f"{work}/signatures", language=SpaceTokenizer())], args.cores),
            ([minhash.MinhashDedupBuckets(f"{work}/signatures", f"{work}/pairs")], minhash.MinhashConfig.num_buckets),
            ([minhash.MinhashDedupCluster(f"{work}/pairs", f"{work}/duplicates")], 1),
            ([reader, minhash.MinhashDedupFilter(f"{work}/duplicates"), writer], args.cores),
        ]
        for index, (steps, task_count) in enumerate(stages):
            options = {"logging_dir": f"{work}/logs-{index}", "start_method": "fork"}
            LocalPipelineExecutor(steps, task_count, min(task_count, args.cores), **options).run()


if __name__ == "__main__":
    main()
