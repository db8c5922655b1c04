# A memo could reorder the explorer's text

**Found by** a test of the explorer in a browser.

**How it showed.** U+202E in a memo was kept, and reversed what followed it.

**Cause.** Users' text was kept from becoming markup, but not from steering the layout.

**Fix.** The one function that makes elements escapes control and format characters, in text and in attributes.

**Test.** The browser test "escapes the characters that reorder or hide text".
