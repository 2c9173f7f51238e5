"""An ordinary CSV file gives the clean file's rows. An ambiguous one is refused with an option that gives them."""

import gzip
from pathlib import Path

import duckdb
import pytest
import zstandard

from partita.model.errors import PlanningError
from tests.support.command import run_command
from tests.support.text_input import SAMPLED_ROW_COUNT, check_bad_file, run_query, write_files

ROWS, TABLE = "".join(f"word{index},{index}\n" for index in range(40)), [(f"word{n}", n) for n in range(40)]
TEXT_ROWS, TEXT_TABLE = "a,b\n" * 40, [("a", "b")] * 40
URL_ROWS = "".join(f"https://h{index}.test/,{index}\n" for index in range(40))
URL_TABLE = [(f"https://h{index}.test/", index) for index in range(40)]
CLEAN = f"w,n\n{ROWS}"
TEXT_COLUMNS = "auto_detect = false, header = true, columns = {w: 'TEXT', n: 'TEXT'}"


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def format_query(*options):
    return f"FROM read_csv({', '.join(filter(None, [repr('*.csv'), *options]))})"


def shorten_id(value):
    return repr(value)[:30]


@pytest.mark.parametrize("options", ["", "header = true", "ignore_errors = true", "union_by_name = true"])
@pytest.mark.parametrize(
    "content",
    [
        f"Report\n{CLEAN}",
        f'\n"Report, May"\nby the 5" team\n\n{CLEAN}',
        f"sep=;\n{CLEAN.replace(',', ';')}",
        f"\ufeff{CLEAN}",
        f"  \nw,n\n\n  \n{ROWS}\n\n",
        *(CLEAN.replace(",", delimiter) for delimiter in ";\t|"),
        *(f"Report\n{CLEAN}".replace("\n", line_end) for line_end in ("\r\n", "\r", "\r\r\n")),
        CLEAN.replace("\n", "\r\n", 20),
        CLEAN.rstrip(),
        "w,n\n" + ROWS.replace("\n", ",\n"),
        "".join(f'"{name}", "{number}" \n' for name, number in [("w", "n"), *TABLE]),
    ],
    ids=shorten_id,
)
def test_ordinary_layout_gives_the_rows_of_the_clean_file(content, options):
    write_files("csv", content, CLEAN.replace(",", next((item for item in ";\t|" if item in content), ",")))
    assert run_query(f"SELECT w, n {format_query(options)}") == TABLE * 2


@pytest.mark.parametrize(
    ("content", "options", "expected"),
    [
        (f"{ROWS} \n", "header = false", TABLE),
        (ROWS, "", TABLE),
        (f",n\n{ROWS}", "", TABLE),
        (f"url,NA\n{URL_ROWS}", "", URL_TABLE),
        ("w;n\r\n" + "a;1,5\r\n" * 3, "", [("a", "1,5")] * 3),
        ("1,5\n-2,25\n3\n", "header = false, decimal_separator = ','", [(1.5,), (-2.25,), (3.0,)]),
        ('w,n\n5" disk,1\n"a\r\nb",2\n', "", [('5" disk', 1), ("a\r\nb", 2)]),
        ('w,n\r\n"a\nb",1\r\n', "names = ['w', 'n']", [("a\nb", 1)]),
        ('w,n\n"a, b\\",1\n"c#d",2\n', "", [("a, b\\", 1), ("c#d", 2)]),
        ("n,w\n1,'80s\n2,b\n3,boys'\n", "", [(1, "'80s"), (2, "b"), (3, "boys'")]),
        ('w,n\n"5"" disk",1\n2\n', "ignore_errors = true, strict_mode = false", [('5" disk', 1)]),
        ('"id";"w"\n"1";"a\n2;b;c"\n', "ignore_errors = true, strict_mode = false", [(1, "a\n2;b;c")]),
        ("w§n\na,b§1\n", "delim = '§'", [("a,b", 1)]),
        ("w||n\na|b||1\n", "sep = '||'", [("a|b", 1)]),
        ("w n\na 1\n", "delim = ' '", [("a", 1)]),
        ('w,n\na,1 # note\n  # line\n"#b",2\n', "comment = '#'", [("a", 1), ("#b", 2)]),
        (f"# licence\n\nReport\n{CLEAN}# end\n", "comment = '#'", TABLE),
        (f"# a\n\nword,count\n{TEXT_ROWS}", f"comment = '#', {TEXT_COLUMNS}", TEXT_TABLE),
        ("w,n\na,1\nb\nc,3,x\n", "null_padding = true", [("a", 1, None), ("b", None, None), ("c", 3, "x")]),
        (f"w,n\ninvalid\n{ROWS}a,1,2\nTotal\n", "ignore_errors = true", TABLE),
        ("n,w\ninvalid\n1,a\n2,b\n", "ignore_errors = true", [(1, "a"), (2, "b")]),
        ("url\na.test/x\nb.test/y\nc.test/1,2\n", "", [("a.test/x",), ("b.test/y",), ("c.test/1,2",)]),
        ("a.test/1;2\nb.test\nc.test\n", "header = false", [("a.test/1;2",), ("b.test",), ("c.test",)]),
        ('"name, full"\n"a, b"\n\n"c\nd, e"\n', "header = true", [("a, b",), (None,), ("c\nd, e",)]),
        ("day,a.test,b.test\n7,1,2\n", "", [(7, 1, 2)]),
        ("page.url,page.title\nhttps://a.test/,Home\n", "", [("https://a.test/", "Home")]),
        ("Domain\na.test\nb.test\n", "columns = {host: 'VARCHAR'}", [("a.test",), ("b.test",)]),
        ("Word,Kind\nspam,x\n", "columns = {term: 'VARCHAR', kind: 'VARCHAR'}", [("spam", "x")]),
        ("a.test\nb.test\n", "columns = {host: 'VARCHAR'}, auto_detect = false", [("a.test",), ("b.test",)]),
        ("w,n\né€,1\n".encode("cp1252"), "encoding = 'cp1252'", [("é€", 1)]),
        ("w,n\né,1\n".encode("latin-1"), "encoding = 'latin-1'", [("é", 1)]),
        ("w\tn\r\né€\t1\r\n".encode("utf-16"), "encoding = 'utf-16'", [("é€", 1)]),
        ("sep=,\nhost\na.test\n", "", [("a.test",)]),
        ('w\tn\n"Hi" there\t1\n"open\t2\n', "", [('"Hi" there', 1), ('"open', 2)]),
        ('w\tn\n"Hi" there\t1\n5" c\t2\n"b"\t3\n', "", [('"Hi" there', 1), ('5" c', 2), ('"b"', 3)]),
        ('n\tw\n1\t"a\n2\tb"\n3\t5" c\n', "", [(1, '"a'), (2, 'b"'), (3, '5" c')]),
        ('n\tw\n1\ta\n2\t"cut ""x"" of', "ignore_errors = true", [(1, "a")]),
        (",host\n7,a.test\n3,b.test\n", "", [(7, "a.test"), (3, "b.test")]),
        (",n,host\n0,,\n1,,\n", "", [(0, None, None), (1, None, None)]),
        ("# licence\n" * 50 + CLEAN, "", TABLE),
        ("n\tw\n1\t'a'\n2\t5\" c\n", "", [(1, "'a'"), (2, '5" c')]),
        ("Report\nw;kind\na;b\n", "delim = ';', header = true", [("a", "b")]),
        ('w\tn\n"Hi" there\t1\nb\t2\n', "ignore_errors = true", [('"Hi" there', 1), ("b", 2)]),
        ('w\tn\n"5"" disk"\t1\n"a\nb"\t2\n', "", [('5" disk', 1), ("a\nb", 2)]),
        ('w,n\n"say \\"hi\\"",1\nb,2\n', "ignore_errors = true", [('say "hi"', 1), ("b", 2)]),
        ('1;"{\\"a\\":\\"b;\\"}"\n2;"\\\\;"\n', "", [(1, '{"a":"b;"}'), (2, "\\;")]),
        ("n\tw\n1\t['a','b','c']\n", "", [(1, "['a','b','c']")]),
        (",host\n0,a.test\n1,b.test\n", "", [(0, "a.test"), (1, "b.test")]),
        ('"","w"\n"1","a"\n"2","b"\n', "", [(1, "a"), (2, "b")]),
        (f"# exported today\n{CLEAN}", "", TABLE),
        ("Report\nby us\ntoday\nw,n\na,1\n", "", [("a", 1)]),
        ("host\nlocalhost\na.test\nb.test\n", "", [("localhost",), ("a.test",), ("b.test",)]),
        (
            "a\nb,1\nc\n",
            "header = false, null_padding = true, names = ['w', 'n']",
            [("a", None), ("b", 1), ("c", None)],
        ),
        ("1\n2,3\n4,5,6\n", "null_padding = true", [(1, None, None), (2, 3, None), (4, 5, 6)]),
        ('w,n\n5" disk,1,x\nb,2\nc,3\n', "ignore_errors = true", [("b", 2), ("c", 3)]),
        ("w,n\na,1\nb,x\n", "sample_size = 1, header = true", [("a", "1"), ("b", "x")]),
        ("w,t\na,1,\nb,2,\n", "", [("a", 1), ("b", 2)]),
        ("w,n\n1,2\n3,4\n", "header = false, union_by_name = true", [("w", "n"), ("1", "2"), ("3", "4")]),
        ("1,2,3\n4,5,6\n", "decimal_separator = ','", [(1, 2, 3), (4, 5, 6)]),
        ("Report\nn, w\n1, a\n", "", [(1, " a")]),
        ("n\tw\n" + "1\ta\n" * 5000 + '2\t"Hi" you\n', "", [(1, "a")] * 5000 + [(2, '"Hi" you')]),
        ("w,n\n", "header = true", []),
        ("", "header = true", []),
    ],
    ids=shorten_id,
)
def test_unambiguous_file_is_accepted(content, options, expected):
    write_files("csv", content)
    assert run_query(format_query(options)) == expected


@pytest.mark.parametrize(
    ("content", "options", "remedy", "expected"),
    [
        (f"Report,\n{CLEAN}", "header = true", "skip = 1", TABLE),
        (f"Report,\n,\nw,kind\n{TEXT_ROWS}", "header = true", "skip = 2", TEXT_TABLE),
        (f"Report, May\n{CLEAN}", "", "skip = 1", TABLE),
        (f"Report, May, final\n{CLEAN}", "", "skip = 1", TABLE),
        (f"Report, May, final\nw,kind\n{TEXT_ROWS}", "ignore_errors = true", "skip = 1, header = true", TEXT_TABLE),
        (f"Report, May, final\n{CLEAN}", "null_padding = true", "skip = 1", TABLE),
        (f"Report\nw,kind\n{TEXT_ROWS}", "null_padding = true", "skip = 1, header = true", TEXT_TABLE),
        ("Report,May\nw,2024,\n" + "a,1,2\n" * 9, "null_padding = true", "skip = 1, header = true", [("a", 1, 2)] * 9),
        (f"Report\n{CLEAN}Total\n", "ignore_errors = true", "skip = 1", TABLE),
        (f"Report\n{CLEAN}Total\n", "header = true, skip = 1", "ignore_errors = true", TABLE),
        ("Setting\n" * 12 + CLEAN, "", "skip = 12", TABLE),
        (f"w,\n{TEXT_ROWS}", "", "skip = 0, header = true", TEXT_TABLE),
        (f"host\na.test\n{CLEAN}", "", "skip = 2", TABLE),
        ("host,n\n" + "a,1\n" * 20 + "url,n,lang\n" + "u,2,en\n" * 99, "", "skip = 21", [("u", 2, "en")] * 99),
        (f"# a,b\nw,kind\n{TEXT_ROWS}", "ignore_errors = true", "comment = '#', header = true", TEXT_TABLE),
        (f"# a\nw,kind\n{TEXT_ROWS}", "null_padding = true", "comment = '#', header = true", TEXT_TABLE),
        (f"# a\n{CLEAN}#old,1\n", "", "comment = '#'", TABLE),
        ("# a\nw,n\na,1# note\n", "", "comment = '#'", [("a", 1)]),
        ("name\nDoe, Jo\nRoe, Al\n", "", "delim = '', header = true", [("Doe, Jo",), ("Roe, Al",)]),
        (",w\n7,a\n3,b\n", "", "header = true", [(7, "a"), (3, "b")]),
        ("w,n,\na,1\nb,2\n", "", "null_padding = true", [("a", 1, None), ("b", 2, None)]),
        ("a\nb,1\nc\n", "header = false, null_padding = true", "delim = ','", [("a", None), ("b", 1), ("c", None)]),
        ("a,1,note\nb,2,\n", "", "header = false", [("a", 1, "note"), ("b", 2, None)]),
        ("a,NA\nb,5\n", "", "header = false", [("a", "NA"), ("b", "5")]),
        ("1.5,a\n2,b\n", "", "header = false", [(1.5, "a"), (2, "b")]),
        (",w\n0,a\n1,b\n0,c\n", "", "header = true", [(0, "a"), (1, "b"), (0, "c")]),
        ("localhost\na.test\n", "", "header = false", [("localhost",), ("a.test",)]),
        (f"#{CLEAN}", "", "comment = ''", TABLE),
        (f"{CLEAN}# end\n", "", "comment = '#'", TABLE),
        ("a;1,5\n" * 3, "header = false", "delim = ';'", [("a", "1,5")] * 3),
        ("a (b, c)\nd (e, f)\ng\n", "header = false", "delim = ''", [("a (b, c)",), ("d (e, f)",), ("g",)]),
        ("w,n\n'a, b',1\n'c',2\n", "", "quote = ''''", [("a, b", 1), ("c", 2)]),
        ('w,n\n"Hi" there,1\n"open,2\n', "", "quote = ''", [('"Hi" there', 1), ('"open', 2)]),
        ('w\tn\n"a" or "b"\t1\nc\t2\n', "ignore_errors = true", "quote = ''", [('"a" or "b"', 1), ("c", 2)]),
        ('n\tw\n1\t"a\n2\tb"\n', "", "quote = ''", [(1, '"a'), (2, 'b"')]),
        ('n\tw\n1\t"a"\n2\t5" c\n', "", "quote = ''", [(1, '"a"'), (2, '5" c')]),
        ('n\tw\n1\ta\n2\t"cut off\n', "", "quote = ''", [(1, "a"), (2, '"cut off')]),
        ('n,w\n1,"\\"a"\n2,"C:\\temp"\n', "", r"escape = '\'", [(1, '"a'), (2, "C:temp")]),
        ("title\nHome | News\nSport | TV\n", "", "delim = '', header = true", [("Home | News",), ("Sport | TV",)]),
        ("price\n1,5\n2,25\n", "header = true", "delim = ''", [("1,5",), ("2,25",)]),
        ("||a.test^\n||b.test^\n", "header = false", "delim = ''", [("||a.test^",), ("||b.test^",)]),
        ("Setting\n" * 10 + "w,n\na,1\n", "header = true", "delim = ',', skip = 10", [("a", 1)]),
        (f"Report, May\nw,kind\n{TEXT_ROWS}", "", "skip = 1, header = true", TEXT_TABLE),
        ("w,2023,2024\na,1,2\n", "", "header = true", [("a", 1, 2)]),
        ("w,2023,2024\n", "", "header = true", []),
        ("0,1,2\n5,6,7\n", "", "header = true", [(5, 6, 7)]),
        ("007,a\n008,b\n", "", "header = false", [("007", "a"), ("008", "b")]),
        ("spam,a\nspam,b\n", "", "header = false", [("spam", "a"), ("spam", "b")]),
        ("a,,b.test\nc,d.test,e.test\n", "", "header = false", [("a", None, "b.test"), ("c", "d.test", "e.test")]),
        ('w,n\n"say \\"hi\\"",1\nb\n', "ignore_errors = true", r"escape = '\'", [('say "hi"', 1)]),
        ("a.test\nb.test\n", "", "header = false", [("a.test",), ("b.test",)]),
        ("spam\nscam\n", "columns = {word: 'VARCHAR'}", "header = false", [("spam",), ("scam",)]),
        ("spam\nscam\n", "names = ['word']", "header = false", [("spam",), ("scam",)]),
        (f"{'AB12' * 8}\n{'CD34' * 8}\n", "", "header = false", [("AB12" * 8,), ("CD34" * 8,)]),
        ("a.test,n/a\nb.test,1\n", "", "header = false", [("a.test", "n/a"), ("b.test", "1")]),
        ("http://a/,new\nhttp://b/,1\n", "", "header = false", [("http://a/", "new"), ("http://b/", "1")]),
        ("w,n\né,1\n".encode("latin-1"), "", "encoding = 'latin-1'", [("é", 1)]),
        ("w,n\né,1\n".encode("utf-16"), "ignore_errors = true", "encoding = 'utf-16'", [("é", 1)]),
    ],
    ids=shorten_id,
)
def test_ambiguous_file_is_refused_with_the_option_to_pass(content, options, remedy, expected):
    write_files("csv", content)
    check_bad_file(format_query(options), rf"0\.csv is unusable.*[Pp]ass.* {remedy.split()[0]}\b")
    assert run_query(format_query(options, remedy)) == expected


@pytest.mark.parametrize(
    "content",
    [
        *(f"a.com\n{line}\nb.com\n" for line in ("", "# ads", "*.c.com", "localhost")),
        *(f"{line}\n{line}\n" for line in ("*.com", "0.0.0.0 a.com", "a.com,v1.2", "spam,a.com")),
        "a.com\nhttps://b.com/\n",
    ],
)
def test_list_entry_is_not_taken_for_a_header(content):
    write_files("csv", content, "")
    check_bad_file(format_query(), "Pass header = false")


@pytest.mark.parametrize(
    "content",
    [
        "page.host,zip\na.com,0123\n",
        "@id,url,url.1\nx,a.com,b.com\n",
        "meta.kind,url\nspam,a.com\n",
        "host\n# ads\na.com\nb.com\n",
        "Blocklist\nhost,reason\na.com,spam\nb.com,spam\n",
        "a,A,,select\n1,2,3,4\n",
    ],
)
def test_header_gives_the_names_of_duckdb(content):
    write_files("csv", content)
    query = format_query("comment = ''")
    assert run_query(query) == duckdb.sql(query).fetchall()
    assert duckdb.sql("FROM 'output/*.parquet'").columns == duckdb.sql(query).columns


@pytest.mark.parametrize("options", ["skip = 2", "skip = 1, header = false", f"skip = 2, {TEXT_COLUMNS}"])
def test_skip_that_covers_a_comment_is_refused(options):
    write_files("csv", f"# a\n# b\nw,kind\n{TEXT_ROWS}")
    check_bad_file(format_query("comment = '#'", options), "Omit skip or comment")


@pytest.mark.parametrize(
    ("first", "second", "options", "expected"),
    [
        ("w,n\na,1\n", 'w,n\n"b",2\n"5"" disk",3\n', "", [("a", 1), ("b", 2), ('5" disk', 3)]),
        ("w\nx\n", 'w\n"y\nz"\n', "", [("x",), ("y\nz",)]),
        ("w\tn\na\t1\n", 'w\tn\n"b"\t2\n"c"\t3\n', "quote = ''", [("a", 1), ('"b"', 2), ('"c"', 3)]),
        ("w,n\na,1\n", "w,n\n#tag,2\n", "", [("a", 1), ("#tag", 2)]),
        ("w,n\na,1\n", 'N,w\n2,"b,\nc"\n', "", [("a", 1), ("b,\nc", 2)]),
        ("w,n\n", "n,w\n2,b\n", "", [("b", 2)]),
        ("w,n\n'a',1\n", "n,w\n2,b\n", "", [("'a'", 1), ("b", 2)]),
        ("ETag,etag\na,b\n", "etag,ETag\nd,c\n", "", [("a", "b"), ("c", "d")]),
        ("w,n\na,1\n", "k,w\nx,b\n", "union_by_name = true, nullstr = 'NA'", [("a", 1, None), ("b", None, "x")]),
        ("w\na\n", "w;n\nb;2\n", "union_by_name = true", [("a", None), ("b", 2)]),
        ("1,a\n", "2,b,c\n", "union_by_name = true", [(1, "a", None), (2, "b", "c")]),
        ("w,n\na,1\n", "x,y\nb,2\n", "header = true, names = ['w', 'n']", [("a", 1), ("b", 2)]),
        ("w,num\n", "w,num\nb,2\n", "names = ['x', 'y']", [("b", 2)]),
        ("w,n\na,1\n", "w,n\n", "columns = {x: 'VARCHAR', y: 'INT'}", [("a", 1)]),
        ("", "w,n\nb,2\n", "", [("b", 2)]),
        ("Report\nw,n\n", "Report\nw,n\nb,2\n", "", [("b", 2)]),
        ("w\na\n", "n\n2\n", "union_by_name = true", [("a", None), (None, 2)]),
        ('w\tn\n5" disk\t1\n', 'w\tn\n"Hi" there\t2\n', "", [('5" disk', 1), ('"Hi" there', 2)]),
        ('w,n\n"a\\"",1\n', 'w,n\n"b,c",2\n', "", [('a"', 1), ("b,c", 2)]),
        ('w,n\n"b,\\\\",2\n', 'w,n\n"a\\"",1\n', "", [("b,\\", 2), ('a"', 1)]),
        ("w\tn\na\t1\n", 'w\tn\n"Hi" there\t2\n', "", [("a", 1), ('"Hi" there', 2)]),
        ('w,n\na,"1,5"\n', "w,n\nb,2\n", "decimal_separator = ','", [("a", 1.5), ("b", 2)]),
        ("w,n\na,1\n", "w,n\nb,2024-01-02\n", "ignore_errors = true", [("a", "1"), ("b", "2024-01-02")]),
        ("a.test\nb.test\n", "c.test/;v=1\n", "header = false", [("a.test",), ("b.test",), ("c.test/;v=1",)]),
        ("a\nb\n", "c | d\ne | f\n", "header = false", [("a",), ("b",), ("c | d",), ("e | f",)]),
        ("a.test,1\n", "b.test,\n", "", [("a.test", 1), ("b.test", None)]),
        ("1,a\n2,b\n", "3,Home | News | Sport\n", "header = false", [(1, "a"), (2, "b"), (3, "Home | News | Sport")]),
    ],
    ids=shorten_id,
)
def test_all_files_of_a_call_have_one_dialect(first, second, options, expected):
    write_files("csv", first, second)
    assert run_query(format_query(options)) == expected


@pytest.mark.parametrize(
    ("first", "second", "options", "pattern"),
    [
        (CLEAN, CLEAN.replace(",", ";"), "ignore_errors = true", "may have the delimiter"),
        (CLEAN, CLEAN.replace(",", ";"), "union_by_name = true", "may have the delimiter"),
        (CLEAN, CLEAN.replace(",", ";"), "delim = ',', union_by_name = true", "another delimiter"),
        (CLEAN, ROWS, "", "does not match the header"),
        (CLEAN, ROWS, "union_by_name = true", "Pass header"),
        (CLEAN, ROWS, "names = ['w', 'n']", "Pass header"),
        (CLEAN, ROWS, "columns = {w: 'VARCHAR', n: 'INT'}", "Pass header"),
        (CLEAN, "w,n,kind\na,1,x\n", "", "Pass union_by_name"),
        (CLEAN, f"Report,\n{CLEAN}", "header = true, names = ['w', 'n']", "Pass skip"),
        (ROWS, CLEAN, "", "may be a header"),
        ("a,1,2\n", "w,2023,2024\nb,3,4\n", "", "may be a header"),
        (ROWS, ROWS.replace(",", ";"), "delim = ',', ignore_errors = true", "would drop most lines"),
        (ROWS, "a;1\n", "ignore_errors = true", "may have the delimiter"),
        (ROWS, ROWS.replace(",", ";"), "null_padding = true", "may have the delimiter"),
        ("a.test\nb.test\n", "c.test,1\nd.test,2\n", "header = false", "may have the delimiter"),
        (ROWS, "w,n\na,1\n", "", "may be a header"),
        ('w\tn\n5" disk\t1\n', 'w\tn\n"a ""b"""\t2\n', "", "two readings. Pass quote"),
        ('w\tn\n5" disk\t1\n', 'w\tn\n"a"\t2\n"x "y" z"\t3\n', "", "two readings. Pass quote"),
        ('w\tn\n"a"\t1\n', 'w\tn\n"Hi" there\t2\n', "", "unescaped quote"),
        ('w,n\n"5"" disk",1\n', 'w,n\n"a\\"b",2\n', "", "unescaped quote"),
        ('w,n\n"a\\"",1\n', 'w,n\n"C:\\a,b",2\n', "", "two readings. Pass escape"),
    ],
    ids=shorten_id,
)
def test_file_that_contradicts_the_pinned_dialect_is_bad(first, second, options, pattern):
    write_files("csv", first, second)
    check_bad_file(format_query(options), rf"1\.csv is unusable.*{pattern}")


@pytest.mark.parametrize("options", ["", "null_padding = true", "ignore_errors = true"])
def test_first_quote_follows_the_sample(options):
    write_files("csv", "id,text\n" + "1,a\n" * SAMPLED_ROW_COUNT + '2,"a\n3,b"\n')
    assert run_query(f"{format_query(options)} WHERE id > 1") == [(2, "a\n3,b")]


@pytest.mark.parametrize("last_value", ["2024-01-02 10:00:00", "2024-01-02T10:00:00+02", "2024-13-02", "soon"])
def test_union_of_dates_and_a_later_type_matches_duckdb(last_value):
    write_files("csv", "day\n2024-01-01\n", f"day\n{last_value}\n")
    query = f"SELECT typeof(day), day::VARCHAR {format_query('union_by_name = true')}"
    assert run_query(query) == duckdb.sql(query).fetchall()


def test_header_names_the_columns_after_the_stated_names():
    write_files("csv", CLEAN)
    assert run_query("SELECT word, n " + format_query("header = true, names = ['word']")) == TABLE


def test_type_of_an_unknown_column_is_refused():
    write_files("csv", CLEAN)
    with pytest.raises(PlanningError, match='types names "m"'):
        run_query(format_query("types = {m: 'VARCHAR'}"))


def test_byte_order_mark_contradicts_the_stated_encoding():
    write_files("csv", "\ufeffw,n\né,1\n")
    check_bad_file(format_query("encoding = 'cp1252'"), "is not cp1252 text")


def test_unused_column_may_be_unknown_or_invalid():
    write_files("csv", "host,hits\na.test,1\n", "host,hits,note\nb.test,many,x\n")
    assert run_query("SELECT host " + format_query("types = {hits: 'INTEGER'}")) == [("a.test",), ("b.test",)]


@pytest.mark.parametrize("name", ["market", "flag"])
def test_used_column_with_only_no_needs_a_type(name):
    write_files("csv", f"id,{name}\n1,no\n2,no\n")
    with pytest.raises(PlanningError, match="Pass types"):
        run_query(format_query())
    assert run_query(f"SELECT id {format_query()}") == [(1,), (2,)]


def test_boolean_column_is_proven_by_another_file():
    write_files("csv", "id,flag\n1,no\n", "id,flag\n2,yes\n")
    assert run_query(format_query()) == [(1, False), (2, True)]


def test_type_is_detected_over_all_rows_on_request():
    write_files("csv", "id,late,empty\n" + "1,,\n" * 2_500_000 + "0.5,7,\n")
    query = f"SELECT typeof(COLUMNS(*)) {format_query('sample_size = -1')} LIMIT 1"
    assert run_query(query) == [("DOUBLE", "BIGINT", "VARCHAR")]


@pytest.mark.parametrize("suffix", [".zst.tmp", ".ZST.TMP", ".zst?version=1"])
def test_stream_is_verified_under_each_name_that_duckdb_decompresses(suffix):
    content = zstandard.compress(b"n\n" + b"".join(b"%d\n" % (index * 7919) for index in range(200_000)))
    Path(f"0.csv{suffix}").write_bytes(content[: len(content) // 2])
    check_bad_file(f"FROM read_csv('0.csv{suffix}')", "zstd stream is damaged")


def test_generated_columns_name_the_real_file():
    Path("lang=en").mkdir()
    Path("lang=en/a.csv.gz").write_bytes(gzip.compress(b"id,lang\n1.50,en\n"))
    query = "SELECT id::VARCHAR, lang, filename FROM read_csv('*/*.csv.gz', filename = true)"
    assert run_query(query) == duckdb.sql(query).fetchall()


def test_explain_prints_the_pinned_options(tmp_path):
    write_files("csv", "Report\nw;day\na;13.01.2024\n")
    Path("job.sql").write_text("COPY (FROM '0.csv') TO 'output' (FORMAT parquet)")
    output = run_command("explain", "job.sql", cwd=tmp_path).stdout
    for text in ("delim = ';'", "quote = '\"'", "header = true", "'day': 'DATE'", "dateformat = '%d.%m.%Y'"):
        assert text in output


def test_duckdb_accepts_the_options_that_explain_prints(tmp_path):
    write_files("csv", "w;n\né;1\nb;NA\n".encode("latin-1"))
    query = format_query("encoding = 'latin-1', nullstr = 'NA', types = {n: 'INTEGER'}")
    Path("job.sql").write_text(f"COPY ({query}) TO 'output' (FORMAT parquet)")
    options = run_command("explain", "job.sql", cwd=tmp_path).stdout.partition("by read_csv with ")[2].splitlines()[0]
    assert duckdb.sql(format_query(options)).fetchall() == [("é", 1), ("b", None)]
