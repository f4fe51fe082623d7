package nearjoin.client.sync.jdbc;

import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;

/**
 * One of a source's columns.
 *
 * @param place among all of them, from 0
 * @param type one of {@link Types}
 */
public record Column(int place, String name, int type, String typeName) {
  public static List<Column> allOf(ResultSetMetaData metadata) throws SQLException {
    List<Column> columns = new ArrayList<>();
    for (int at = 1; at <= metadata.getColumnCount(); at++) {
      columns.add(
          new Column(
              at - 1,
              metadata.getColumnLabel(at),
              metadata.getColumnType(at),
              metadata.getColumnTypeName(at)));
    }
    return columns;
  }

  public boolean holdsBytes() {
    return switch (type) {
      case Types.BINARY, Types.VARBINARY, Types.LONGVARBINARY, Types.BLOB -> !holdsBits();
      default -> false;
    };
  }

  /** Version 2 of MariaDB's driver gives several bits the type of bytes. */
  public boolean holdsBits() {
    return type == Types.BIT || type == Types.BOOLEAN || typeName.equals("BIT");
  }

  public boolean holdsText() {
    return switch (type) {
      case Types.CHAR, Types.VARCHAR, Types.LONGVARCHAR, Types.CLOB -> true;
      case Types.NCHAR, Types.NVARCHAR, Types.LONGNVARCHAR, Types.NCLOB -> true;
      default -> false;
    };
  }

  /** Whether its values are numbers that may have a decimal point. */
  public boolean holdsFractions() {
    return switch (type) {
      case Types.NUMERIC, Types.DECIMAL, Types.REAL, Types.FLOAT, Types.DOUBLE -> true;
      default -> false;
    };
  }
}
