import assert from "node:assert/strict";
import { test } from "node:test";
import { Unanswered } from "../src/index.js";

test("an error shows no key that is a part of a host's name", () => {
  const hosts = [
    "k3y0123456789abcdef.example",
    "123e4567-e89b-42d3-a456-426614174000.example",
    "validator-number-12.example",
  ];
  const { message } = new Unanswered(new Map(hosts.map((host) => [`https://${host}`, new Error("down")])));
  const shown = ["....example", "....example", "validator-number-12.example"];
  assert.deepEqual(
    message.split("\n  ").slice(1),
    shown.map((host) => `https://${host}: down`),
  );
});
