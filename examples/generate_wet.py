"""Generate WET files of pages in three languages, with repeated URLs and texts. Needs the package warcio.

Usage: python -m examples.generate_wet DIRECTORY [--files COUNT]
"""

import argparse
import io
import random
from pathlib import Path

from warcio import WARCWriter

SENTENCES = (
    "Plants use sunlight to turn water into sugar. The square of the hypotenuse is the sum of the other two squares. "
    "The Roman Empire built roads across Europe. In this lesson the students measure how quickly a ball falls",
    "Buy these cheap shoes today and get free shipping. Add the item to your cart and enter the coupon. "
    "Our hotel has the lowest prices on the beach. The offer ends at midnight, so order your new handbag now",
    "Die Pflanzen brauchen Licht und Wasser. Der Zug fährt jeden Morgen um acht Uhr ab. Wir wünschen eine gute Reise",
    "Les élèves étudient la géographie du pays. Le marché est ouvert tous les jours. Nous vous souhaitons bon voyage",
)


def generate_text(text_index: int) -> str:
    generator = random.Random(text_index)
    sentences = generator.choices(generator.choice(SENTENCES).split(". "), k=generator.randint(3, 60))
    return f"{text_index}\n{'. '.join(sentences)}."


def write_wet_file(directory: Path, file_index: int, page_count: int) -> list[tuple[str, str, str]]:
    """Returns the URL, date and text of each page. A fifth repeat an earlier URL, and a fifth an earlier text."""
    generator, pages = random.Random(file_index), []
    with open(directory / f"part-{file_index:05}.warc.wet.gz", "wb") as file:
        writer = WARCWriter(file, gzip=True)
        writer.write_record(writer.create_warcinfo_record(Path(file.name).name, {"format": "WARC File Format 1.0"}))
        for index in range(file_index * page_count, (file_index + 1) * page_count):
            url_index, text_index = (generator.randint(0, index) if generator.random() < 0.2 else index for _ in "ut")
            url, text = f"https://site{url_index % 97}.example.org/{url_index}", generate_text(text_index)
            date = f"2026-01-{1 + file_index % 28:02}T00:00:00Z"
            headers = {"WARC-Date": date, "Content-Type": "text/plain"}
            payload = io.BytesIO(text.encode())
            writer.write_record(writer.create_warc_record(url, "conversion", payload, warc_headers_dict=headers))
            pages.append((url, date, text))
    return pages


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--files", type=int, default=8)
    parser.add_argument("--pages-per-file", type=int, default=500)
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    for file_index in range(arguments.files):
        write_wet_file(arguments.directory, file_index, arguments.pages_per_file)
