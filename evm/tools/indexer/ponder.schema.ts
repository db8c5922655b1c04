import { onchainTable } from "ponder";

export const received = onchainTable("received", (t) => ({
  account: t.hex().primaryKey(),
  value: t.bigint().notNull(),
}));
