// Builds src/ into ../assets. With --check it writes nothing, and fails if ../assets is stale.
import { readFile } from "node:fs/promises";
import { build } from "esbuild";

const isCheck = process.argv.includes("--check");
const { outputFiles = [] } = await build({
  absWorkingDir: import.meta.dirname,
  entryPoints: ["src/app.ts", "src/app.css", "src/index.html", "src/icon.svg"],
  loader: { ".html": "copy", ".svg": "copy" },
  outdir: "../assets",
  bundle: true,
  minify: true,
  format: "esm",
  target: "es2022",
  write: !isCheck,
});
for (const { path, text } of outputFiles) {
  if ((await readFile(path, "utf8")) !== text) {
    console.error(`${path} is stale; run "npm run build" in ${import.meta.dirname}`);
    process.exitCode = 1;
  }
}
