package nearjoin.lab.workload;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a workload's records are like. */
public enum Profile {
  /** Counties, towns, postcodes and notaries belong to offices. */
  REGIONAL,
  /** One or two identifiers a record, and no coordinates or bearings. */
  SPARSE_IDS,
  /** Counties, towns and postcodes come from the whole country. */
  NATIONAL,
  /** More tokens in the same bytes, as in tables of short codes. */
  DENSE,
  /** Regional, with two huge clusters of copies. */
  STORM,
  /** One family of records, as in an assessor's table, with no standard text. */
  TABULAR,
  /** From 10 to 500 tokens, with long shared passages and forms that differ in little. */
  MIXED,
  /** Regional, but five records in seven belong to one of 200 clusters. */
  CLUSTERS,
  /** Words drawn from one Zipf vocabulary, with no structure. */
  ZIPF,
  /** Short records of persons and firms, whose columns and spellings differ between offices. */
  OWNERS;

  boolean hasNationalPlaces() {
    return this == NATIONAL || this == TABULAR || this == MIXED;
  }

  /** The name that users type. */
  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
