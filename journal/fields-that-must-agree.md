# Fields that must agree

## The problem

Records of persons are short, and strangers share names and towns. One Jaccard threshold either misses most duplicates or chains strangers: on 50,578 historical persons, a plain rule at 0.6 found 34% of the real pairs, and its clusters had an F1 of 0.693.
Record linkage has long answered this with several passes, each of which needs another field to be equal. Every rule had to stay an exact Jaccard join, with no change to the protocol.

## The options

Only the last was built, so the others have reasons and no measurements.

| Option | Why, or why not |
|---|---|
| Filter the pairs after the join | The join would still run at 0.3 over everybody, and blocks and interim results would each need the filter |
| Mix the field into tokens' hashes only | Blocks, verification and digests work on tokens' text, so they would pair records that disagree |
| Add the field's own text to each token | No collision is possible, but a record's tokens grow with the square of its length, and results would store a birth date in the clear |
| Add a hash of fixed length to each token's text: the **tag** | Chosen. All that lies behind the tokeniser sees ordinary tokens |

The tag is a suffix of letters, because the planner's stems read a token from its start and take one with digits for an identifier.
It hashes the sorted words of each field, with every count and length, and no field's name. So offices may name columns differently, and a role can later stand for a list of names with no change to any tag.
It depends on one record and the rule alone, never on a count. That is why placeholders are listed and not detected.

The words are whole under any tokeniser: `abab` and `baba` have one set of 2-grams. Placeholders' words are [left out](bugs/630.md), and a field with no others counts as missing, so two columns with two different placeholders do not make a real value.

## What a collision could do

Tags have one length, so two tagged tokens are equal exactly if their words and their tags are. Records that agree have one tag, and so the overlap and union that they would have had without it. **No collision can lose a pair or alter its score.**

Two records that disagree share no token unless their tags collide. Then they would be scored as if they agreed, and be a false pair if they also reached the threshold. An edit between two such values would also go unseen.
A tag is 23 bytes of SHA-256, each modulo 52. Two such letters are equal with a chance of (48 × 25 + 4 × 16) / 65,536 = 2^-5.696, and two tags with 2^-131.
With 2.4 billion different values there are under 2^61.4 pairs of them, so the chance of any collision under any of 16 rules is below 2^-65. It does not add up over nights, since a value keeps its tag.
That is less than the chance for one of the 64-bit digests by which a single pair is verified. To make a collision on purpose takes about 2^65 hashes, and control of both values.

The oracle uses no tag. It numbers the distinct lists of word sets in a map, and keeps each number's tokens apart. The simulation's checker puts the field's text before each word. `audit` and `trial` use the nodes' tokens.

## Verdicts

The agreement is part of a verdict's `Reading`. As mere coverage it would have been less work, but a verdict would then outlast both records taking another birth date, which makes them other people.
To lack the field is coverage, though: under a `Reading`, such a record keeps its tokens. Otherwise any two texts without the field would have one digest, and a verdict could pass from one to the other.
A reading of all fields does not vouch for one with an agreement, since a word can move between fields unseen. The offices, or the digests by field, decide then.

## Upgrades

`same` is absent from the JSON of rules and settings that have none, and from the digest of their terms, so older voters hash the same state. A change of settings that has it needs cluster version 3, and so does a trial.
Its binary settings carry a mark of their own, which an older node refuses. Rules without it keep their bytes, and resend nothing.

## Measurements

| Data | Rules | Pairs: precision, recall | Clusters: precision, recall, F1 | Largest | First run, as a share of the data |
|---|---|---|---|---|---|
| Splink's 50,578 historical persons, with 228,302 real pairs | The defaults | 0.998, 0.039 | 0.998, 0.051, 0.097 | 13 | 12% |
| | One plain rule, 0.6 | 0.989, 0.340 | 0.897, 0.564, 0.693 | 71 | 69% |
| | The same birth date at 0.4, postcode at 0.3, name at 0.4 or town at 0.5 | 0.994, 0.456 | 0.937, 0.673, 0.783 | 89 | 206% |
| Febrl's fourth set: 10,000 persons, with 3,753 real pairs | The defaults | 1.000, 0.008 | 1.000, 0.008, 0.015 | 2 | 4.6% |
| | One plain rule, 0.5 | 1.000, 0.954 | 1.000, 0.954, 0.977 | 2 | 37% |
| | The same birth date at 0.3, postcode at 0.4 or name at 0.3 | 0.999, 0.838 | 0.999, 0.838, 0.911 | 4 | 93% |

Each row is one run on a local cluster of four offices with different columns, loaded without options, and equalled the oracle. Bytes are as the run reports them, with one voter; three voters took the last row to 122%. A pair is real if the data's own ids say so, and counts once however many rules find it.
Here a cluster joins the pairs of all rules, and is scored by its pairs across offices. The rules use `qgram:2` and were not tuned.
 The data are `historical_50k` and `febrl4` of Splink's data sets, each dealt to four offices with different columns. None of it is in this repository.

| Data | Name | Birth date | Postcode | Place |
|---|---|---|---|---|
| Historical | `first_name`, `first`, `surname`, `last`, `Owner`, `holder` | `dob`, `Born`, `birth` | `postcode_fake`, `pc`, `Zip`, `post` | `birth_place`, `Town`, `city` |
| Febrl | `given_name`, `first`, `surname`, `last`, `Owner`, `holder` | `date_of_birth`, `dob`, `Born`, `birth` | `postcode`, `pc`, `Zip` | `street_number`, `address_1`, `address_2`, `suburb`, `addr`, `city`, `Address`, `Town`, `residence` |

A plain rule counts all four groups. A rule with `same` counts the three others, but the historical postcode rule leaves out the place. None lists a placeholder.
A model wrote the rules from the first rows of each file, and each set was scored as first written.

- On the historical persons, four rules lift the clusters' F1 from 0.693 to 0.783. They move three times the bytes, 3.9 MB for 1.9 MB of data: they report 205,326 pairs, of which 104,635 are distinct. No part of that was tuned.
- On Febrl they lose, 0.911 against 0.977. The likely cause is the layouts: one office writes dates day first, one as eight digits, and one has its postcode inside the address. `--dates dmy` refuses the first office's file for a date such as 24/99/1931. Roles with normal forms are the cure for that.
- A trial of the four rules expected 203,699 pairs (195,326 to 212,798) and 5.9 MB (3.3 to 10.5).

## Limits

A tag adds 23 bytes to each token in memory, and where tokens travel as text. A record of 260,000 9-grams is tested. One token set must stay under 16 MiB as text, which only a largest record of characters that each fold to several might pass. Largest records of random squared katakana, Arabic ligatures and Hangul were paired under `qgram:9`; the first take about 12 MiB.
