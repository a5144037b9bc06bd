import java.sql.DriverManager;
import java.sql.SQLException;

/** Given a URL, a user, a password and statements, prints each one's first column or error code. */
public class Query {
    public static void main(String[] arguments) {
        try (var connection = DriverManager.getConnection(arguments[0], arguments[1], arguments[2])) {
            for (int i = 3; i < arguments.length; i++) {
                try (var statement = connection.prepareStatement(arguments[i])) {
                    if (statement.execute()) {
                        for (var rows = statement.getResultSet(); rows.next(); ) {
                            System.out.println(rows.getString(1));
                        }
                    }
                }
            }
        } catch (SQLException error) {
            System.out.println(error.getSQLState());
        }
    }
}
