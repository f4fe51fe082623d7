package nearjoin.results.coding;

import nearjoin.common.codec.MixingCoder.Field;

/** The fields of all models in this package, which may share a coder. */
final class Fields {
  static final Field COUNT = new Field(0);
  static final Field SEQUENCE_GAP = new Field(1);
  static final Field IS_PAIR = new Field(2);
  static final Field DISTANT_PAIR = new Field(3);
  static final Field NEW_PARTNERS = new Field(4);
  static final Field OFFICE = new Field(5);
  static final Field ANCHOR = new Field(6);
  static final Field FROM_ANCHOR = new Field(7);
  static final Field FIRST_SIZES = new Field(8);
  static final Field NEW_SIZE = new Field(9);
  static final Field KNOWN_SIZES = new Field(10);
  static final Field NEW_DISTANCE = new Field(11);
  static final Field KNOWN_DISTANCE = new Field(12);
  static final Field ID_LENGTH = new Field(13);
  static final Field AS_PREVIOUS_ID = new Field(14);
  static final Field AS_PARTNERS_ID = new Field(15);
  static final Field ID_BYTE = new Field(16);
  static final Field KIND = new Field(17);
  static final Field WORD_ENDS = new Field(18);
  static final Field WORD_BYTE = new Field(19);
  static final Field LACKS_ANY = new Field(20);
  static final Field LACKS = new Field(21);
  static final Field EXTRA_COUNT = new Field(22);
  static final Field IS_NEW_EXTRA = new Field(23);
  static final Field KNOWN_EXTRA = new Field(24);
  static final Field REPLACED = new Field(25);
  static final Field IN_GROUP = new Field(26);
  static final Field GROUP = new Field(27);

  static final Field IS_KNOWN_PIVOT = new Field(28);
  static final Field HAS_DIGEST = new Field(29);
  static final Field AS_PARTNERS_DIGEST = new Field(30);
  static final Field IS_RANDOM_UUID = new Field(31);
  static final Field RUN_ALPHABET = new Field(32);
  static final Field RUN_START = new Field(33);
  static final Field AFTER_RUN = new Field(34);
  static final Field IS_VERSION_FOUR = new Field(35);

  private Fields() {}
}
