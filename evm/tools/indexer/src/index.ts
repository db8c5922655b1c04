import { ponder } from "ponder:registry";
import { received } from "ponder:schema";

ponder.on("Token:Transfer", async ({ event: { args }, context }) => {
  await context.db
    .insert(received)
    .values({ account: args.to, value: args.value })
    .onConflictDoUpdate((row) => ({ value: row.value + args.value }));
});
