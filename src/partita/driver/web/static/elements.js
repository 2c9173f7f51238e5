// DOM builders and value formats. Strings always become text nodes, so users' text is never parsed as markup.

function populate(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  for (const child of children.flat(Infinity)) if (child !== null && child !== false) node.append(child);
  return node;
}

export function createHtml(tag, attributes = {}, ...children) {
  return populate(document.createElement(tag), attributes, children);
}

export function createSvg(tag, attributes = {}, ...children) {
  return populate(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// Makes node equal to template. Unchanged nodes stay, with their focus, selection and scroll offsets.
export function updateNode(node, template) {
  if (node.isEqualNode(template)) return;
  if (node.nodeName !== template.nodeName || node.nodeType === Node.TEXT_NODE) return node.replaceWith(template);
  for (const name of node.getAttributeNames()) if (name !== "open" && !template.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of template.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  const children = [...node.childNodes];
  const templateChildren = [...template.childNodes];
  templateChildren.forEach((child, index) => (children[index] ? updateNode(children[index], child) : node.append(child)));
  for (const child of children.slice(templateChildren.length)) child.remove();
}

// tabindex lets the keyboard scroll the panel in every browser.
export function createPanel(...children) {
  return createHtml("section", { tabindex: 0 }, children);
}

export function createSection(title, ...children) {
  return createPanel(createHtml("h2", {}, title), children);
}

export function createNote(text) {
  return createHtml("p", { class: "muted" }, text);
}

export function createBadge(state) {
  return createHtml("span", { class: `badge ${state}` }, state);
}

// A column is [heading, function from item to cell content, optional CSS class].
export function createTable(columns, items) {
  const headings = columns.map(([heading, , className = ""]) => createHtml("th", { class: className }, heading));
  const createRow = (item) =>
    createHtml("tr", {}, columns.map(([, getCell, className = ""]) => createHtml("td", { class: className }, getCell(item))));
  return createHtml("table", {}, createHtml("thead", {}, createHtml("tr", {}, headings)), createHtml("tbody", {}, items.map(createRow)));
}

export function createFigures(figures) {
  const createFigure = ([name, value]) => createHtml("div", {}, createHtml("dt", {}, name), createHtml("dd", {}, value));
  return createHtml("dl", {}, Object.entries(figures).map(createFigure));
}

export function formatCount(count) {
  return count.toLocaleString("en-US");
}

export function formatSize(bytes) {
  const [unit, scale] = [["TB", 1e12], ["GB", 1e9], ["MB", 1e6], ["kB", 1e3]].find(([, scale]) => bytes >= scale) ?? [];
  return unit ? `${(bytes / scale).toFixed(1)} ${unit}` : `${bytes} B`;
}

export function formatDuration(seconds) {
  if (seconds === null) return "–";
  if (seconds < 60) return `${seconds.toFixed(seconds < 1 ? 2 : 1)}s`;
  const minutes = Math.floor(seconds / 60);
  const pad = (value) => String(Math.floor(value)).padStart(2, "0");
  return minutes < 60 ? `${minutes}m${pad(seconds % 60)}s` : `${Math.floor(minutes / 60)}h${pad(minutes % 60)}m`;
}

export function formatTime(unixTime) {
  const options = { dateStyle: "short", timeStyle: "long" }; // Unlike the default style, it pads the hour.
  return unixTime === null ? "–" : new Date(unixTime * 1000).toLocaleString("sv-SE", options);
}
