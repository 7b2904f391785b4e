import re
def short(name):
    m=re.search(r'::run::<.*::(\w+)<[^<>]*>::\{closure#(\d+)\}',name)
    return m[1]+m[2] if m else re.sub(r'(\w+::)+(?=\w+::)','',name)[:40]
