package nearjoin.suggest.columns;

import java.util.List;
import nearjoin.records.store.Position;

/**
 * What an office tells of its columns.
 *
 * @param position where its log stood
 * @param columns in the order in which its records have them
 */
public record OfficeProfile(Position position, List<ColumnProfile> columns) {}
