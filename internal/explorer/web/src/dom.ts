// DOM construction. A string always becomes a text node, never markup.

export type Child = Node | string | false | null | undefined | Child[];
export type Attributes = Record<string, string | number | false | undefined>;

export function setAttributes(element: Element, attributes: Attributes): void {
  for (const [name, value] of Object.entries(attributes)) {
    if (value === false || value === undefined) element.removeAttribute(name);
    else if (element.getAttribute(name) !== String(value)) element.setAttribute(name, String(value));
  }
}

function populateElement<T extends Element>(element: T, attributes: Attributes | string, children: Child[]): T {
  setAttributes(element, typeof attributes === "string" ? { class: attributes || false } : attributes);
  for (const child of children) {
    if (Array.isArray(child)) populateElement(element, {}, child);
    else if (child) element.append(child);
  }
  return element;
}

/** Creates an HTML element. A string in `attributes` is the class. */
export function createElement<K extends keyof HTMLElementTagNameMap>(
  tag: K,
  attributes: Attributes | string = "",
  ...children: Child[]
) {
  return populateElement(document.createElement(tag), attributes, children);
}

/** Is createElement for SVG. */
export function createShape<K extends keyof SVGElementTagNameMap>(
  tag: K,
  attributes: Attributes | string = "",
  ...children: Child[]
) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** Makes `children` the content of `parent` by updating its nodes in place, which keeps focus, selection and scroll offsets. */
export function patchContent(parent: Element, ...children: Child[]): void {
  patchChildren(parent, createElement("div", "", children));
}

function patchChildren(parent: Element, template: Element): void {
  // Rows must not move while the user is about to follow a message link in them. app.css labels such a list.
  if (parent.matches("tbody:has(a.code:is(:hover, :focus-visible)), .problems:has(a:is(:hover, :focus-visible))"))
    return;
  const expectedNodes = [...template.childNodes];
  const currentNodes = [...parent.childNodes];
  for (const surplus of currentNodes.slice(expectedNodes.length)) surplus.remove();
  expectedNodes.forEach((expected, index) => {
    const current = currentNodes[index];
    if (!current) parent.append(expected);
    else if (current.nodeName !== expected.nodeName) current.replaceWith(expected);
    else if (current instanceof Element && expected instanceof Element) {
      const names = [...current.getAttributeNames(), ...expected.getAttributeNames()];
      setAttributes(current, Object.fromEntries(names.map((name) => [name, expected.getAttribute(name) ?? false])));
      patchChildren(current, expected);
    } else if (current.nodeValue !== expected.nodeValue) current.nodeValue = expected.nodeValue;
  });
}

export function requireElement<T extends Element>(id: string, type: new () => T): T {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`element #${id} is missing or is not of type ${type.name}`);
  return element;
}
