# A type's own decoder could change a call's arguments

**Found by** a reading of package `app`.

**How it showed.** An `UnmarshalText` or `UnmarshalJSON` that works in place changed the bytes of the ordered call. An executor that decodes a call twice then reads other arguments than its peers. The changed bytes were shown, and the split of executors is reasoned.

**Cause.** The methods got the section's own bytes. All else that a program gets is a copy.

**Fix.** They get a copy. No version of the rules keeps the old way, since it gave no result that all executors agree on.

**Cost.** One allocation for each such value.

**Test.** `TestNoTypeCanChangeTheBytesThatItIsReadFrom`.
