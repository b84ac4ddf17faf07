# A six-digit date was taken as a height

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** `--to 010127` exported up to height 10,127.

**Cause:** Only two of the six-digit forms were recognized.

**Fix:** DDMMYY, MMDDYY, MMYYYY, seven-digit dates and leading zeros are refused.

**Cost:** More heights need the prefix `height:`.

**Test:** `tests/cases/connectors/cutoff_accepts_date_as_height.py`.
