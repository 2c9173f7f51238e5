"""Times every .sql file of a directory beside DuckDB, checks the results, and reports the exchanged bytes."""

from pathlib import Path

from benchmarks.comparison import TABLE_HEADER, compare_with_duckdb, create_parser


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("scripts", type=Path, nargs="+", help="directories or files, with {data} and {output}")
    args = parser.parse_args()
    print(TABLE_HEADER)
    for argument in args.scripts:
        for path in sorted(argument.glob("*.sql")) if argument.is_dir() else [argument]:
            compare_with_duckdb(path.stem, path.read_text(), args.data_directory, args)


if __name__ == "__main__":
    main()
