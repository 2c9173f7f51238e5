from partita.duckdb_adapter import databases
from partita.duckdb_adapter.binder import Binder


def test_macros_of_a_private_catalog_are_invisible_in_a_new_and_in_a_reused_database(monkeypatch):
    monkeypatch.setattr(databases, "_idle_databases", [])
    for _ in range(2):
        with databases.borrow_database() as connection, connection.cursor() as cursor:
            Binder(cursor).create_private_catalog()
            cursor.execute("CREATE MACRO lower(x) AS 'shadowed'")
            assert cursor.sql("SELECT lower('A'), current_database()").fetchall() == [("shadowed", "memory")]
            assert connection.sql("SELECT lower('A')").fetchall() == [("a",)]
