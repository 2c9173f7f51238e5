"""Every property of a function that the planner relies on. Each default is the worst case.

A function that is not listed is unrepeatable, so a query that calls it is refused. Upper-case names are SQL syntax.
"""

from dataclasses import dataclass, replace
from typing import Literal

from partita.ir.expressions import AggregateCall, Call

Stability = Literal["deterministic", "side_effect", "clock", "session", "random", "unrepeatable"]


@dataclass(frozen=True)
class FunctionProperties:
    stability: Stability = "unrepeatable"
    """The planner evaluates "clock" and "session" functions once, and replaces "random" ones by a hash of the row."""
    failure: Literal["never", "options", "overflow", "conversion", "any"] = "any"
    """What can raise an error. "options" are the arguments after the first."""
    is_strict: bool = False
    """A NULL argument gives NULL, unless the result or an earlier argument is nested."""
    reads_collation: bool = True
    """It might read a collation from the type of an argument, which the planner drops."""
    is_order_sensitive: bool = True
    """The order of an aggregate's rows decides more than ties and rounding."""
    has_ties: bool = False
    """Among tied rows or values, the aggregate prefers the earlier."""
    merge: Literal["itself", "sum", "state"] | None = None
    """What combines the results of an aggregate over parts of its rows. An exported "state" has a bounded size."""
    selection: Literal["any_value", "non_null_value"] | None = None
    """The aggregate returns one row's first argument, and tests at most whether that is NULL."""
    window: Literal["row", "peer", "value"] | None = None
    """It is only a window function, which counts rows, counts peers, or takes a value from the frame."""


_SCALAR = FunctionProperties("deterministic", reads_collation=False, is_order_sensitive=False)
_TOTAL = replace(_SCALAR, failure="never")
_AGGREGATE = _SCALAR
_ORDERED_AGGREGATE = replace(_AGGREGATE, is_order_sensitive=True)
_UNKNOWN = FunctionProperties()

_GROUPS = (
    (
        _UNKNOWN,
        """alias current_connection_id current_query current_query_id current_transaction_id currval index_key
        current_schemas json_serialize_plan nextval setseed setval stats txid_current uuidv7 vector_type write_log""",
    ),
    (replace(_SCALAR, stability="random"), "gen_random_uuid random uuid uuidv4"),
    (replace(_SCALAR, stability="side_effect"), "error sleep_ms"),
    (
        replace(_SCALAR, stability="session"),
        "current_database current_schema current_setting in_search_path",
    ),
    (
        replace(_SCALAR, stability="clock"),
        """current_date current_localtime current_localtimestamp get_current_time get_current_timestamp now today
        transaction_timestamp""",
    ),
    # Aggregates
    (replace(_AGGREGATE, merge="itself"), "bit_and bit_or bit_xor bool_and bool_or sum"),
    (replace(_AGGREGATE, merge="itself", reads_collation=True), "max min"),
    (replace(_AGGREGATE, merge="sum"), "count count_star"),
    (
        replace(_AGGREGATE, merge="state"),
        """approx_quantile avg corr count_if countif covar_pop covar_samp favg fsum kahan_sum kurtosis kurtosis_pop mean
        product regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy sem skewness
        stddev stddev_pop stddev_samp sumkahan var_pop var_samp variance""",
    ),
    (replace(_AGGREGATE, merge="state", reads_collation=True), "approx_count_distinct"),
    (
        replace(_AGGREGATE, merge="state", selection="non_null_value", has_ties=True),
        "arg_max arg_min argmax argmin max_by min_by",
    ),
    (replace(_AGGREGATE, merge="state", selection="any_value", has_ties=True), "arg_max_null arg_min_null"),
    (replace(_ORDERED_AGGREGATE, merge="state", selection="non_null_value"), "any_value"),
    (replace(_ORDERED_AGGREGATE, merge="state", selection="any_value"), "arbitrary first last"),
    (_ORDERED_AGGREGATE, "array_agg combine_aggr group_concat list listagg lttb string_agg variant_group_object"),
    (
        _AGGREGATE,
        "bitstring_agg decimal_average mad reservoir_quantile sum_no_overflow",
    ),
    (
        replace(_AGGREGATE, reads_collation=True),
        "entropy histogram histogram_exact median quantile quantile_cont quantile_disc",
    ),
    (replace(_AGGREGATE, has_ties=True), "arg_max_nulls_last arg_min_nulls_last"),
    (replace(_AGGREGATE, has_ties=True, reads_collation=True), "approx_top_k mode"),
    # Window functions
    (replace(_ORDERED_AGGREGATE, window="row"), "lag lead ntile row_number"),
    (replace(_ORDERED_AGGREGATE, window="value"), "first_value last_value nth_value"),
    (replace(_AGGREGATE, window="peer"), "cume_dist dense_rank fill percent_rank rank rank_dense"),
    # Deterministic scalar functions
    (replace(_SCALAR, failure="conversion", is_strict=True), "CAST"),
    (replace(_SCALAR, failure="overflow", is_strict=True), "+ - *"),
    (replace(_SCALAR, is_strict=True), "/ // % abs"),
    (replace(_SCALAR, failure="options"), "array_extract array_slice list_extract regexp_extract regexp_replace"),
    (
        replace(_SCALAR, failure="options", is_strict=True),
        "left regexp_full_match regexp_matches right substr substring",
    ),
    (
        replace(_TOTAL, is_strict=True),
        """= <> < <= > >= NOT TRY_CAST ~~ !~~ ~~* !~~* contains ends_with json_valid len length lower ltrim rtrim
        starts_with strlen struct_extract trim upper year""",
    ),
    (
        _TOTAL,
        """AND BETWEEN CASE COALESCE IN IS_DISTINCT_FROM IS_NOT_DISTINCT_FROM IS_NOT_NULL IS_NULL OR ||
        concat day hash instr isfinite isnan lcase list_contains list_value md5 md5_number month
        octet_length prefix replace reverse sha1 sha256 row string_split strpos struct_extract_at
        struct_pack suffix ucase""",
    ),
    (replace(_TOTAL, reads_collation=True), "greatest least"),
    (replace(_SCALAR, reads_collation=True), "create_sort_key"),
    (
        _SCALAR,
        """!= !__postfix & && ** ->> <-> << <=> <@ >> @ @> ^ ^@ acos acosh add age aggregate apply array_aggr
        array_aggregate array_apply array_cat array_concat array_contains array_cosine_distance
        array_cosine_similarity array_cross_product array_distance array_distinct array_dot_product array_filter
        array_grade_up array_has array_has_all array_has_any array_indexof array_inner_product array_intersect
        array_length array_negative_dot_product array_negative_inner_product array_position array_reduce
        array_resize array_reverse_sort array_select array_sort array_to_json array_transform array_unique
        array_value array_where array_zip ascii asin asinh atan atan2 atanh bar base64 bin binom bit_count
        bit_length bit_position bitstring bitstring_byte_comparable can_cast_implicitly cardinality cast_to_type
        cbrt ceil ceiling century char_length character_length chr combine concat_ws constant_or_null cos cosh cot
        damerau_levenshtein date_diff date_part date_sub date_trunc datediff datepart datesub datetrunc dayname
        dayofmonth dayofweek dayofyear decade decimal_division decode degrees divide editdist3 element_at encode
        enum_code enum_first enum_last enum_range enum_range_boundary epoch epoch_ms epoch_ns epoch_us
        equi_width_bins era even exp factorial filter finalize flatten floor fmod format formatReadableDecimalSize
        formatReadableSize format_bytes from_base64 from_binary from_hex from_json from_json_strict gamma gcd
        generate_series get_bit get_type getvariable grade_up greatest_common_divisor hamming hex
        hive_partition_component hour icu_sort_key ilike_escape invoke is_histogram_other_bin isinf isodow isoyear
        jaccard jaro_similarity jaro_winkler_similarity json_array json_array_length json_contains json_deep_merge
        json_deserialize_sql json_exists json_extract json_extract_path json_extract_path_text json_extract_string
        json_insert json_keys json_merge_patch json_merge_patch_diff json_normalize json_object json_pretty
        json_quote json_remove json_replace json_serialize_sql json_set json_strip_nulls json_structure
        json_transform json_transform_strict json_type json_value julian last_day lcm least_common_multiple
        left_grapheme length_grapheme levenshtein lgamma like_escape list_aggr list_aggregate list_apply list_cat
        list_concat list_cosine_distance list_cosine_similarity list_distance list_distinct list_dot_product
        list_element list_filter list_grade_up list_has list_has_all list_has_any list_indexof list_inner_product
        list_intersect list_negative_dot_product list_negative_inner_product list_pack list_position list_reduce
        list_resize list_reverse_sort list_select list_slice list_sort list_transform list_unique list_where
        list_zip ln log log10 log2 lpad make_date make_time make_timestamp make_timestamp_ms make_timestamp_ns
        make_timestamptz make_type map map_concat map_contains map_entries map_extract map_extract_value
        map_from_entries map_keys map_values microsecond millennium millisecond minute mismatches mod monthname
        multiply nanosecond nextafter nfc_normalize normalized_interval not_ilike_escape not_like_escape ord overlay
        parse_dirname parse_dirpath parse_duckdb_log_message parse_filename parse_formatted_bytes parse_path
        path_join pi position pow power printf quarter radians range reduce regexp_escape regexp_extract_all
        regexp_split_to_array remap_struct repeat replace_type right_grapheme round round_even roundbankers
        row_to_json rpad second set_bit sign signbit sin sinh split sqrt st_asbinary st_asgeojson st_astext st_aswkb
        st_aswkt st_crs st_geomfromgeojson st_geomfromwkb st_intersects_extent st_setcrs str_split str_split_regex
        strftime string_split_regex string_to_array strip_accents strptime struct_concat struct_contains
        struct_has struct_indexof struct_insert struct_keys struct_position struct_update
        struct_values substring_grapheme subtract switch tan tanh time_bucket timetz_byte_comparable timezone
        timezone_hour timezone_minute to_aggregate_state to_base to_base64 to_binary to_centuries to_days to_decades
        to_hex to_hours to_json to_microseconds to_millennia to_milliseconds to_minutes to_months to_quarters
        to_seconds to_timestamp to_weeks to_years translate trunc try_strptime typeof unbin unhex unicode
        union_extract union_tag union_value unpivot_list url_decode url_encode uuid_extract_timestamp
        uuid_extract_version variant_array_length variant_bytes_to_variant variant_comparator variant_contains
        variant_exists variant_extract variant_extract_string variant_keys variant_normalize
        variant_to_parquet_variant variant_type variant_typeof version vertex_extract week weekday weekofyear xor
        yearweek | ~ ~~~""",
    ),
)
REGISTRY = {
    name.replace("_", " ") if name.startswith("IS_") else name: properties
    for properties, names in _GROUPS
    for name in names.split()
}
COLLATION_PREFIXES = ("collate_", "icu_collate_")
"""There is one deterministic function for each locale."""


def get_properties(function: Call | AggregateCall | str) -> FunctionProperties:
    """A Python function is deterministic by contract, and has none of the properties of a built-in of that name."""
    if isinstance(function, Call) and function.is_python:
        return _SCALAR
    name = function if isinstance(function, str) else function.name
    return REGISTRY.get(name) or (_SCALAR if name.startswith(COLLATION_PREFIXES) else _UNKNOWN)


def list_function_names(*stabilities: Stability) -> frozenset[str]:
    return frozenset(name for name, properties in REGISTRY.items() if properties.stability in stabilities)
