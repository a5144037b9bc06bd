// Given a URL, uses Sequelize as an application would, and prints what it got as JSON.
const { Sequelize, DataTypes, Op, QueryTypes } = require("sequelize");

async function main() {
  const db = new Sequelize(process.argv[2], { logging: false });
  await db.authenticate();
  const Job = db.define("job", {
    id: { type: DataTypes.INTEGER, primaryKey: true },
    owner: DataTypes.STRING,
    load: DataTypes.DOUBLE,
    due: DataTypes.DATE,
  });
  await Job.sync({ force: true });
  const due = new Date("2027-01-02T03:04:05.678Z");
  const made = await Job.create({ id: 1, owner: "o'neil", load: 0.5, due });
  await Job.bulkCreate([2, 3, 4].map((id) => ({ id, owner: "mail", load: id })));
  await made.update({ load: 1.5 });
  const deleted = await Job.destroy({ where: { id: { [Op.gt]: 3 } } });
  const undone = await db.transaction();
  await Job.destroy({ where: {}, transaction: undone });
  await undone.rollback();
  await db.query("CREATE MATERIALIZED VIEW loads AS SELECT owner, sum(load) AS load FROM jobs GROUP BY owner");
  const got = {
    deleted,
    due: [made.due, (await Job.findByPk(1)).due],
    page: await Job.findAndCountAll({ attributes: ["id", "load"], order: [["id", "DESC"]], limit: 2, offset: 1 }),
    loads: await db.query("SELECT * FROM loads WHERE load > $1 ORDER BY owner", { bind: [1], type: QueryTypes.SELECT }),
    columns: Object.keys(await Job.describe()).sort(),
  };
  console.log(JSON.stringify(got));
  await db.close();
}

main();
