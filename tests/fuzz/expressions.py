"""Random typed expressions. Each has one possible result, whichever of several equal values an operator kept."""

import random
import re
from collections.abc import Sequence

from tests.fuzz.datasets import Field

NUMERIC_FAMILIES = ("integer", "float", "decimal")
UNGUARDED = "/* unguarded */"
"""Precedes a cast, in parentheses, that nothing protects from the rows on which it fails."""
MACROS = "CREATE TEMP MACRO clean(s) AS rtrim(lower(s), '/ '); CREATE TEMP MACRO spread(x) AS max(x) - min(x);"

# <family> stands for an expression of that family, and <any> for one of any family.
_TEMPLATES = {
    "integer": (
        "(<integer> % 3)",
        "(<integer>::BIGINT + <integer>)",
        "(-<integer>::BIGINT)",
        "strlen(<text>)",
        "len(<list>)",
        "(<list>)[1]",
        "year(<time>)",
        "hour(<time>::TIMESTAMPTZ)",
        "TRY_CAST(<text> AS INTEGER)",
        "(<boolean>)::TINYINT",
        "<integer>::HUGEINT",
        "octet_length(<blob>)",
        "cardinality(<map>)",
        "(to_json(<list>) ->> 0)::INTEGER",
        f"{UNGUARDED}(CAST(<text> AS INTEGER))",
        f"{UNGUARDED}(<integer>::UTINYINT)",
    ),
    "float": ("<float>::DOUBLE", "(<float> * 2)", "(<integer> % 8 / 2)", "(<struct>).n", "abs(<float>)"),
    "decimal": ("round(<decimal>, 1)", "(<decimal> + 1)", "(<integer> % 100)::DECIMAL(6, 1)"),
    "text": (
        "clean(<text>)",
        "md5(<text>)",
        "left(<text>, 1)",
        "(<text> || <text>)",
        "upper(<text>)",
        "split_part(<text>, ' ', 1)",
        "regexp_replace(<text>, '[ae]', '_', 'g')",
        "<integer>::VARCHAR",
        "(<struct>).s",
        "concat_ws('-', <text>, <integer>)",
    ),
    "boolean": (
        "(<integer> < <integer>)",
        "(<integer> = <decimal>)",
        "(<integer> BETWEEN 1 AND 4)",
        "(<integer> IN (0, 2, 3))",
        "(<integer> NOT IN (1, NULL))",
        "(<float> >= <integer>)",
        "(<text> <> <text>)",
        "(<text> LIKE '%a%')",
        "(strlen(<text>) > 3)",
        "(<text> COLLATE nocase = 'a')",
        "(<time> >= DATE '2026-01-01')",
        "(<any> IS NULL)",
        "(<any> IS NOT NULL)",
        "(<boolean> OR <boolean>)",
        "(<boolean> AND <boolean>)",
        "(NOT <boolean>)",
        "list_contains(<list>, 2)",
        "(<collated> = <text>)",
        "(<text> SIMILAR TO '[0-9]+')",
        "(<integer> BETWEEN 0 AND 255)",
    ),
    "time": ("date_trunc('month', <time>)", "(<time> + INTERVAL 1 DAY)", "<time>::DATE"),
    "interval": ("to_months((<integer> % 3)::INTEGER)", "to_days((<integer> % 5)::INTEGER * 31)"),
    "list": ("[<integer> % 5, 1]::INTEGER[]", "list_filter(<list>, lambda e: e > <integer>)", "list_sort(<list>)"),
    "struct": ("{'n': <float>::DOUBLE, 's': <text>}",),
    "collated": ("(<text> COLLATE nocase)",),
    "enum": ("TRY_CAST(<text> AS ENUM('b', 'a', ''))",),
    "bits": ("(<integer> % 4)::TINYINT::BIT",),
}
_LITERALS = {
    "integer": ("0", "1", "2", "(-1)", "NULL::INTEGER"),
    "float": ("1.5::DOUBLE", "0::FLOAT"),
    "decimal": ("2.5", "1.00"),
    "text": ("'a'::VARCHAR", "''::VARCHAR", "NULL::VARCHAR"),
    "boolean": ("true", "false"),
    "time": ("DATE '2026-01-01'",),
    "timestamp_ns": ("'2026-01-01'::TIMESTAMP_NS",),
    "clock": ("TIME '00:00:00'",),
    "blob": ("'a'::BLOB",),
    "list": ("[1, 2]", "[]::INTEGER[]"),
    "struct": ("{'n': 0::DOUBLE, 's': 'a'}",),
    "map": ("MAP {'a': 1}",),
    "records": ("NULL::STRUCT(b BOOLEAN, l DATE[])[]",),
    "uuid": ("NULL::UUID",),
    "interval": ("INTERVAL 1 DAY",),
    "collated": ("'A' COLLATE nocase",),
    "enum": ("'a'::ENUM('b', 'a', '')",),
    "bits": ("'00000001'::BIT",),
}
# <order> stands for an ORDER BY list under which only equal rows tie, and <ranks> for such a value.
_AGGREGATES = (
    ("count(*)", "integer"),
    ("count(<any>)", "integer"),
    ("count(DISTINCT <any>)", "integer"),
    ("sum(<integer> % 1000)", "integer"),
    ("sum(DISTINCT <integer> % 1000)", "integer"),
    ("sum(<integer>)::VARCHAR", "text"),
    ("sum(<decimal>)", "decimal"),
    ("sum(<float>)", "float"),
    ("floor(avg(<integer> % 1000) * 64 + 0.001) / 64", "float"),
    ("floor(avg(<decimal>) * 64 + 0.001) / 64", "float"),
    ("floor(var_samp(<integer> % 1000) * 8 + 0.001) / 8", "float"),
    ("median(<integer> % 1000)", "float"),
    ("quantile_disc(<integer>, 0.25)", "integer"),
    ("quantile_cont(<integer>, 0.3)::VARCHAR", "text"),
    ("percentile_disc(0.4) WITHIN GROUP (ORDER BY <decimal> DESC)", "decimal"),
    ("last(<float> ORDER BY <order>)", "float"),
    ("any_value(<time> ORDER BY <order>)", "time"),
    ("min(<text>)", "text"),
    ("max(<integer>)", "integer"),
    ("max(<float>)", "float"),
    ("min(<time>)", "time"),
    ("min(<interval>)", "interval"),
    ("quantile_disc(<interval>, 0.6)", "interval"),
    ("max(<list>)", "list"),
    ("spread(<integer>::HUGEINT)", "integer"),
    ("arg_max(<text>, <ranks>)", "text"),
    ("count(DISTINCT <any>) FILTER (<boolean>)", "integer"),
    ("bool_or(<boolean>)", "boolean"),
    ("bool_and(<boolean>)", "boolean"),
    ("bit_xor(<integer>)", "integer"),
    ("count_if(<boolean>)", "integer"),
    ("count(*) FILTER (<boolean>)", "integer"),
    ("max(<text>) FILTER (<boolean>)", "text"),
    ("first(<text> ORDER BY <order>)", "text"),
    ("last(<text> ORDER BY <order>) FILTER (<boolean>)", "text"),
    ("any_value(<list> ORDER BY <order>)", "list"),
    ("arg_min_null(<text>, CASE WHEN <boolean> THEN <ranks> END)", "text"),
    ("left(string_agg(<text>, ',' ORDER BY <order>), 50)", "text"),
    ("list((<integer> % 9)::INTEGER ORDER BY <order>)[:3]", "list"),
)
_PLACEHOLDER = re.compile(r"<(\w+)>")


class ExpressionGenerator:
    def __init__(self, generator: random.Random, fields: Sequence[Field]) -> None:
        self._generator = generator
        self._fields = fields

    def choose_family(self) -> str:
        if self._generator.random() < 0.15:
            return self._generator.choice(list(_TEMPLATES))
        return self._generator.choice(self._fields).family

    def generate_value(self, family: str, depth: int = 1) -> str:
        names = [field.name for field in self._fields if field.family == family]
        if depth > 0 and self._generator.random() < (0.4 if names else 1):
            return self.generate_computation(family, depth)
        if names and self._generator.random() < 0.95:
            return self._generator.choice(names)
        return f"({self._generator.choice(_LITERALS[family])})"

    def generate_computation(self, family: str, depth: int = 2) -> str:
        template = self._generator.choice(
            (
                *_TEMPLATES.get(family, ()),
                f"coalesce(<{family}>, <{family}>)",
                f"(CASE WHEN <boolean> THEN <{family}> END)",
            )
        )
        return f"({self._fill_template(template, depth - 1)})"

    def generate_predicate(self) -> str:
        return self.generate_computation("boolean", self._generator.choice([1, 1, 2]))

    def generate_aggregate(self) -> tuple[str, str]:
        """Returns the SQL and its family."""
        template, family = self._generator.choice(_AGGREGATES)
        return self._fill_template(template, 1), family

    def generate_order(self, fields: Sequence[Field]) -> str:
        modifiers = ("", "", " DESC", " NULLS FIRST", " DESC NULLS FIRST", " ASC NULLS LAST")
        return ", ".join(field.name + self._generator.choice(modifiers) for field in fields)

    def generate_total_order(self) -> str:
        return self.generate_order(self._generator.sample(self._fields, len(self._fields)))

    def _fill_template(self, template: str, depth: int) -> str:
        def generate_operand(match: re.Match[str]) -> str:
            if match[1] == "ranks":
                return f"row({', '.join(field.name for field in self._fields if field.family != 'collated')}, 1)"
            if match[1] == "order":
                return self.generate_total_order()
            return self.generate_value(self.choose_family() if match[1] == "any" else match[1], depth)

        return _PLACEHOLDER.sub(generate_operand, template)
