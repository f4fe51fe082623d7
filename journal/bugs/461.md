# 461. Esri's rings, curved outlines and binary shapes counted as words

**How it showed.** Two flats with one outline and different owners paired at 0.89. A PostGIS column in hexadecimal was one more token, which kept a true pair apart.

**Cause.** The tokeniser knew only GeoJSON and seven names of well-known text.

**Fix.** Revision 1 of the tokeniser. `TextShapes` knows all types of well-known text, its binary forms, GML, KML, Oracle's and Python's spellings, and bare lists of corners.
`JsonShapes` knows Esri's geometries, TopoJSON and lists of positions.

**Tried or considered.** See [revising the tokeniser](../revising-the-tokeniser.md).
Of 21 more spellings tried afterwards, GeoSPARQL's and XML with a declaration counted as words, and are now shapes too. These still count: a flat JSON list of numbers or corners as quoted text, which `load` names; and bare corners with two decimals, which may be amounts, big-endian Base64 and MongoDB's wrapper of bytes, which it does not.

**Cost.** One full resend. A record with nested values is parsed twice.

**Test.** `TokenRulesTest.aShape...`, and `TokeniserDuelTest` with shapes among its random values.

Status: fixed
