# A wallet could be made to show a call backwards

**Found by** a reading of what the code assumes about wallets. Typed data has a call's arguments as text. A note with U+202E makes a wallet show the rest reversed, so 900 reads as 009.

**Cause.** Only ASCII's control characters counted as unfit to show.

**Fix.** Both clients refuse to make typed data that has any of Unicode's embeddings, overrides or isolates, in any field. The marks U+200E, U+200F and U+061C pass:
ordinary Hebrew and Arabic text has them, and they move their neighbours no more than a letter does.

**Rejected.** Showing such text as bytes would change digests that chains verify. Escaping it in `build` would change the ids of stored drafts.

**Cost.** Such a character must be written as a JSON escape. A hostile page can still make typed data without the library.

**Tests.** `TestAWalletIsGivenNoTextThatItWouldShowInAnotherOrder`, and its twin in `draft.test.ts`.
