# A description picks other embedded fields than answers have

**Found by** a reading of package `app`.

**How it showed.** Where embedded structs had fields of one name, `describe` gave the first one's type. JSON has the least deep or the tagged one, or none after a tie. So generated types were wrong.

**Cause.** The description had its own walk over a struct's fields.

**Fix.** It takes them from `appjson`, and that walk is gone.

**Cost.** None.

**Test.** `TestADescriptionHasTheEmbeddedFieldsThatAnswersHave` in `app`.
