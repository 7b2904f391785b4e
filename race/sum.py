"""sum.py FILE QUERIES [FUNCTION]: counts by function, or one function's listing."""
import sys,re,collections,subprocess
from name import short
names,sums,by,fn,addr,skip={},collections.defaultdict(lambda:[0,0,0]),collections.defaultdict(lambda:[0,0,0]),None,0,False
Q=float(sys.argv[2])
for line in open(sys.argv[1]):
    if m:=re.match(r'(c?)fn=\((\d+)\) ?(.*)',line):
        if m[3]: names[m[2]]=short(m[3])
        if not m[1]: fn=names[m[2]]
    elif line.startswith('calls='): skip=True
    elif line[0] in '0+-*':
        w=line.split(); addr=int(w[0],16) if w[0][0]=='0' else addr if w[0]=='*' else addr+int(w[0])
        if not skip:
            c=[int(x) for x in w[2:]]+[0]*13
            for t in [sums[fn]]+([by[addr]] if sys.argv[3:] and fn==sys.argv[3] else []): t[0]+=c[0]/Q; t[1]+=(c[10]+c[12])/Q; t[2]+=c[7]/Q
        skip=False
if not sys.argv[3:]:
    sums.pop('__memset_avx2_unaligned_erms',0); a,b,c=map(sum,zip(*sums.values()))
    print('COST %.0f all %.0f (%.0f, %.0f lines)\n  '%(a+30*b+50*c,a,b,c), '; '.join('%s %.0f (%.0f,%.0f)'%(n[-14:],a,b,c) for n,(a,b,c) in sorted(sums.items(),key=lambda it:-it[1][0]) if a>150))
else:
    out=subprocess.run(['objdump','-d','-Mintel','--no-show-raw-insn',f'--start-address={min(by)}',f'--stop-address={max(by)+8}',sys.argv[1].replace('cg.','race.')],capture_output=True,text=True).stdout
    last=None
    for l in out.splitlines():
        if (m:=re.match(r'\s*([0-9a-f]+):\s*(.*)',l)) and by[int(m[1],16)][0]>float(sys.argv[4]):
            a,b,_=by[int(m[1],16)]
            if last!=round(a,1): print('\n[%.1f]'%a,end=' '); last=round(a,1)
            t=re.sub(r'\s+',' ',re.sub(r'(\w+ PTR )|( *[<#].*)','',m[2]))
            print(t if sys.argv[5:] else t.split()[0], end=('!%.1f'%b if b>.2 else '')+('; ' if sys.argv[5:] else ' '))
    print()
