import { db } from "ponder:api";
import { received } from "ponder:schema";
import { Hono } from "hono";

export default new Hono().get("/received", async (c) => {
  const rows = await db.select().from(received);
  return c.json(Object.fromEntries(rows.map((row) => [row.account, Number(row.value)])));
});
