import { defineConfig } from "eslint/config";
import typescript from "typescript-eslint";

export default defineConfig(
  { ignores: ["dist", "src/gen", "eslint.config.js"] },
  typescript.configs.strictTypeChecked,
  {
    languageOptions: { parserOptions: { projectService: true } },
    rules: {
      "@typescript-eslint/no-confusing-void-expression": ["error", { ignoreArrowShorthand: true }],
      "@typescript-eslint/no-floating-promises": [
        "error",
        { allowForKnownSafeCalls: [{ from: "package", package: "node:test", name: ["test", "describe"] }] },
      ],
      "@typescript-eslint/restrict-template-expressions": ["error", { allowNumber: true }],
    },
  },
  {
    files: ["src/**"],
    ignores: ["src/platform/node.ts", "src/platform/node/**"],
    rules: {
      "no-restricted-imports": [
        "error",
        { patterns: [{ group: ["node:*"], message: "The client also runs in browsers." }] },
      ],
      "no-restricted-globals": ["error", "Buffer", "process"],
    },
  },
  {
    files: ["src/proof/**"],
    rules: {
      "no-restricted-imports": [
        "error",
        { patterns: [{ group: ["node:*", "@connectrpc/*", "../gen/*"], message: "Proofs know of no transport." }] },
      ],
      "no-restricted-globals": ["error", "Buffer", "process", "fetch", "setTimeout", "performance"],
      "no-restricted-properties": ["error", { object: "Date", property: "now" }],
    },
  },
);
