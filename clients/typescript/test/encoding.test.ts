import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";

import { bool, bytes, decode, encode, uint64 } from "../src/codec.js";
import { usualGateway } from "../src/gateways.js";
import { Key, Network, parseJson, stringifyJson } from "../src/index.js";

test("each value has one encoding", () => {
  for (const value of [0n, 127n, 128n, 2n ** 63n, 2n ** 64n - 1n])
    assert.equal(decode(uint64, encode(uint64, value)), value);
  const nines = new Array<number>(9).fill(0xff);
  for (const bad of [[], [0x80], [0x80, 0], [1, 0], [...nines, 2], [...nines, 0x81, 0]]) {
    assert.throws(() => decode(uint64, Uint8Array.from(bad)), String(bad));
  }
  assert.throws(() => encode(uint64, -1n));
  assert.throws(() => decode(bool, Uint8Array.of(2)));
  assert.throws(() => decode(bytes(1), Uint8Array.of(2, 0, 0)));
});

test("JSON keeps large integers, and leaves strings alone", () => {
  const json = '{"a":[18446744073709551615,-9007199254740993,9007199254740991,1.5],"b":"\\" 18446744073709551615"}';
  const value = { a: [2n ** 64n - 1n, -9007199254740993n, 9007199254740991, 1.5], b: '" 18446744073709551615' };
  assert.deepEqual(parseJson(json), value);
  assert.equal(stringifyJson(value), json);
  assert.equal(stringifyJson([Uint8Array.of(1), Buffer.from([1])]), '["AQ==","AQ=="]');
});

test("no number is rounded in silence", () => {
  assert.deepEqual(parseJson("[1e+21,2.50,0.0,1E2,0.30000000000000004]"), [1e21, 2.5, 0, 100, 0.1 + 0.2]);
  for (const json of ["9007199254740993.0", "9.007199254740993e15", "1e400", "1e-400", "0.12345678901234567891"]) {
    assert.throws(() => parseJson(json), /rounded/, json);
  }
  for (const json of ["{18446744073709551615:1}", "018446744073709551615"]) assert.throws(() => parseJson(json));
  for (const amount of [2 ** 53, -(2 ** 60), NaN, Infinity])
    assert.throws(() => stringifyJson({ amount }), /not exact/);
});

test("a key does not show its secret", () => {
  const key = Key.generate();
  assert.equal(JSON.stringify(key), `{"account":"${key.account}"}`);
  assert.doesNotMatch(inspect(key, { showHidden: true }), /Uint8Array/);
  assert.equal(Key.fromSeed(`${key.exportSeed()}\n`).account, key.account);
  assert.throws(() => Key.fromSeed("secret"), /64 hex digits/);
});

test("a file that is no genesis is refused", () => {
  for (const text of ["", "null", "{}", '{"version":2,"chains":[]}'])
    assert.throws(() => Network.parse(text), /malformed/);
});

test("chains are dealt out to gateways by their expected traffic", () => {
  assert.deepEqual(
    [1, 2, 3, 4, 5, 6].map((chain) => usualGateway({ chain }, 6, 3)),
    [0, 2, 0, 1, 2, 2],
  );
});

test("a busy chain's senders are dealt out to several gateways, as by the Go client", () => {
  const homes = (chain: number) =>
    ["0000", "0100", "0200", "0300", "0400", "0001"].map((sender) => usualGateway({ chain, sender }, 400, 32));
  assert.deepEqual(homes(1), [0, 1, 2, 3, 4, 1]);
  assert.deepEqual(homes(2), [5, 6, 7, 5, 6, 6]);
  assert.deepEqual(homes(400), new Array(6).fill(10));
});
