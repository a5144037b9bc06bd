import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;

/** Given a URL and a table, prints what the driver's metadata calls say, a line for each row. */
public class Metadata {
    public static void main(String[] arguments) throws SQLException {
        try (var connection = DriverManager.getConnection(arguments[0], "skewproof", "")) {
            var metadata = connection.getMetaData();
            print(metadata.getCatalogs(), "TABLE_CAT");
            print(metadata.getSchemas(), "TABLE_SCHEM");
            print(metadata.getTables(null, "public", "%", new String[] {"TABLE", "VIEW"}), "TABLE_NAME", "TABLE_TYPE");
            print(metadata.getColumns(null, "public", arguments[1], "%"), "COLUMN_NAME", "TYPE_NAME", "COLUMN_SIZE");
            print(metadata.getTypeInfo(), "TYPE_NAME");
            print(metadata.getImportedKeys(null, "public", arguments[1]), "FK_NAME");
            System.out.println(metadata.getSQLKeywords());
        }
    }

    private static void print(ResultSet rows, String... columns) throws SQLException {
        while (rows.next()) {
            var line = new StringBuilder();
            for (var column : columns) {
                line.append(rows.getString(column)).append(' ');
            }
            System.out.println(line.toString().trim());
        }
    }
}
