"""Every relative link in the repository's Markdown leads to a file, and to a heading if it names one."""

import os
import re
from pathlib import Path

from support.harness import ROOT

FENCED = re.compile(r"^ *```.*?^ *```$", re.M | re.S)


def pages():
    for folder, folders, files in os.walk(ROOT):
        folders[:] = [name for name in folders if name != "target" and not name.startswith(".")]
        yield from (Path(folder, name) for name in files if name.endswith(".md"))


def prose(page):
    return FENCED.sub("", page.read_text())


def anchors(page):
    """The anchors that GitHub makes from the page's headings."""
    headings = re.findall(r"^#+ (.*)", prose(page), re.M)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def resolves(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or target.suffix != ".md" or anchor in anchors(target))


def test_relative_links_resolve():
    links = [(page, link) for page in pages() for link in re.findall(r"\]\(([^)\s]+)\)", prose(page)) if ":" not in link]
    assert links
    assert [f"{page.relative_to(ROOT)}: {link}" for page, link in links if not resolves(page, link)] == []


def test_pages_that_the_code_names_exist():
    folders = ("crates", "deploy", "examples", "python", "scripts", "tests")
    files = [file for folder in folders for file in (ROOT / folder).rglob("*") if file.is_file() and file.suffix != ".pyc"]
    named = {page.decode() for file in files for page in re.findall(rb"\bdocs/[a-z/-]+\.md", file.read_bytes())}
    assert named
    assert sorted(page for page in named if not (ROOT / page).exists()) == []
