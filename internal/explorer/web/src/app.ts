// The entry point: routing, search and the theme.
import { type Page, renderNotice } from "./components";
import { createElement, patchContent, requireElement, setAttributes } from "./dom";
import { showLedger } from "./pages/ledger";
import {
  showAllMessages,
  showChannels,
  showDecisions,
  showFailed,
  showMessages,
  showProblems,
  showRefusals,
} from "./pages/lists";
import { showMessage } from "./pages/message";
import { showNetwork } from "./pages/network";
import { showOverhead } from "./pages/overhead";
import { showSearch } from "./pages/search";
import { showVerify } from "./pages/verify";
import { buildUrl, ROOT_PATH } from "./urls";

/** Routes by the path's first segment. The rest of the path is the page's argument, and its title if there is one. */
const ROUTES = new Map<string, [title: string, showPage: (page: Page, argument: string) => void]>([
  ["", ["Network", showNetwork]],
  ["ledger", ["Ledger", showLedger]],
  ["message", ["Message", showMessage]],
  ["search", ["Search", showSearch]],
  ["refusals", ["Refusals", showRefusals]],
  ["problems", ["Problems", showProblems]],
  ["overhead", ["Overhead", showOverhead]],
  ["messages", ["Unsettled messages", showMessages]],
  ["failed", ["Failed messages", showFailed]],
  ["all", ["All messages", showAllMessages]],
  ["decisions", ["Decisions", showDecisions]],
  ["channels", ["Channels", showChannels]],
  ["verify", ["Verify a proof", showVerify]],
]);

const main = requireElement("main", HTMLElement);
const query = requireElement("query", HTMLInputElement);
let pageController = new AbortController();

// The document's relative URLs would change their meaning with each navigation.
for (const link of document.querySelectorAll<HTMLAnchorElement | HTMLLinkElement>("a, link[rel=icon]")) {
  link.href = new URL(link.href).pathname;
}

function showNotFound({ root }: Page): void {
  const home = createElement("a", { href: ROOT_PATH }, "open the network page");
  const text = "This address is not a page of the explorer. Search for a message ID or a ledger, or ";
  patchContent(root, renderNotice("bad", "Not found", text, home, "."));
}

function decodePath(path: string): string {
  try {
    return decodeURIComponent(path);
  } catch {
    return path; // It is not UTF-8, so the API reports it as unknown.
  }
}

function showLocation(): void {
  pageController.abort();
  pageController = new AbortController();
  const [section = "", ...rest] = location.pathname.slice(ROOT_PATH.length).split("/");
  const argument = decodePath(rest.join("/"));
  const [title, showPage] = ROUTES.get(section) ?? ["Not found", showNotFound];
  document.title = `${argument || title} · Hopgate`;
  for (const link of document.querySelectorAll("nav a"))
    setAttributes(link, { "aria-current": link.getAttribute("href") === location.pathname && "page" });
  const root = createElement("div", "stack");
  main.replaceChildren(root);
  const redirect = (url: string) => {
    history.replaceState(null, "", url);
    showLocation();
  };
  const parameters = new URLSearchParams(location.search);
  showPage({ root, parameters, signal: pageController.signal, redirect, navigate: navigateTo }, argument);
}

function navigateTo(url: string): void {
  history.pushState(null, "", url);
  showLocation();
  main.focus({ preventScroll: true });
  scrollTo(0, 0);
}

document.addEventListener("click", (event) => {
  const link = event.target instanceof Element ? event.target.closest("a") : null;
  if (!link || event.ctrlKey || event.metaKey || event.shiftKey || event.altKey) return;
  event.preventDefault();
  navigateTo(link.href);
});

document.addEventListener("keydown", (event) => {
  if (event.key !== "/" || event.target instanceof HTMLInputElement || event.target instanceof HTMLTextAreaElement)
    return;
  event.preventDefault();
  query.focus();
});

requireElement("search", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  navigateTo(buildUrl("search", { q: query.value }));
  query.value = "";
});

const { dataset } = document.documentElement;
dataset.theme = localStorage.getItem("theme") ?? "";
requireElement("theme", HTMLButtonElement).addEventListener("click", () => {
  const isDark = dataset.theme ? dataset.theme === "dark" : matchMedia("(prefers-color-scheme: dark)").matches;
  dataset.theme = isDark ? "light" : "dark";
  localStorage.setItem("theme", dataset.theme);
});

addEventListener("popstate", showLocation);
showLocation();
