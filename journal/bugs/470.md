# 470. An id below the top level could not be named

**How it showed.** Exports of MongoDB and ArcGIS could be loaded only with `--row-numbers`.

**Cause.** Only top-level members were columns.

**Fix.** Options take a path such as `parcel.number`. MongoDB's wrappers stand for their value in an id, and an Esri feature's attributes are its columns.

**Cost.** An Esri feature is saved with its attributes at the top level.

**Test.** Rows of `LoadAmbiguityTest`.

Status: fixed
