"""Real pandas and SQLAlchemy, which define and write inside transactions."""

import pandas as pd
import pytest
import sqlalchemy as sa
from sqlalchemy import orm


@pytest.fixture(params=["psycopg", "psycopg2"])
def engine(cluster, request):
    engine = sa.create_engine(sa.make_url(cluster.sql_urls[0]).set(drivername=f"postgresql+{request.param}"))
    yield engine
    engine.dispose()


def test_pandas_creates_replaces_and_appends(engine):
    def stored(connection):
        return pd.read_sql("SELECT * FROM frame ORDER BY 1", connection).to_dict("list")

    times = pd.date_range("2027-01-01", periods=3000, freq="s")
    first = pd.DataFrame({"n": range(3000), "x": 0.5, "name": "a", "at": times, "is": True})
    first.to_sql("frame", engine, if_exists="replace", index=False, chunksize=1000)
    assert stored(engine) == first.to_dict("list")

    second = pd.DataFrame({"word": ["a", "b"]})
    with pytest.raises(KeyboardInterrupt), engine.begin() as connection:
        second.to_sql("frame", connection, if_exists="replace", index=False)
        second.to_sql("frame", connection, if_exists="append", index=False)
        assert stored(connection) == {"word": ["a", "a", "b", "b"]}
        raise KeyboardInterrupt
    assert stored(engine) == first.to_dict("list")

    second.to_sql("frame", engine, if_exists="replace", index=False, method="multi")
    second.to_sql("frame", engine, if_exists="delete_rows", index=False)
    assert stored(engine) == {"word": ["a", "b"]}


class Base(orm.DeclarativeBase):
    pass


class Job(Base):
    __tablename__ = "jobs"
    id: orm.Mapped[int] = orm.mapped_column(primary_key=True, autoincrement=False)
    owner: orm.Mapped[str]


def test_a_session_of_the_orm_flushes_nests_and_rolls_back(cluster, engine):
    with engine.begin() as connection:
        Base.metadata.drop_all(connection)
        Base.metadata.create_all(connection)
        assert sa.inspect(connection).get_pk_constraint("jobs")["constrained_columns"] == ["id"]
    with orm.Session(engine) as session:
        session.add_all(Job(id=n, owner="search") for n in range(3))
        session.scalars(sa.select(Job).where(Job.id == 1)).one().owner = "mail"
        nested = session.begin_nested()
        session.execute(sa.delete(Job))
        nested.rollback()
        session.delete(session.get(Job, 2))
        session.commit()
        session.execute(sa.update(Job).values(owner="nobody"))
        session.rollback()
    assert cluster.sql("SELECT * FROM jobs ORDER BY id") == [(0, "search"), (1, "mail")]


def test_pandas_saves_its_index_by_default(engine):
    frame = pd.DataFrame({"word": ["a", "b"]}, index=[7, 8])
    for _ in range(2):
        frame.to_sql("indexed", engine, if_exists="replace")
    assert pd.read_sql_table("indexed", engine, index_col="index").sort_index().to_dict() == frame.to_dict()
