"""Each step's share of 0.2.0's time, from perf.data: today's kernel, and the one in mid/."""
import sys,re,subprocess
L=subprocess.run('perf report -i %s -n --stdio --sort sym 2>/dev/null | c++filt'%sys.argv[1],shell=True,capture_output=True,text=True).stdout.split('\n')
L=[re.sub(r'\[[0-9a-f]{8,}\]','',l) for l in L if l.strip() and l[0]!='#']
old=sum(int(l.split()[1]) for l in L if re.search(r'\bold::|before::',l))
steps=lambda names:{'step%d'%(i+2):n for i,n in enumerate(names.split())}
for crate,N in ('mid::',steps('plan walk terms collect heads cols add_up find a b rank')),('aside::',steps('plan walk terms collect heads cols add_up find a b rank')),('spectramesh_index::',steps('plan walk terms collect heads cols add_up find a b rank')):
    N|={'next_round1':'choose','next_round2':'take','start0':'load','next_range2':'dir','start_contests0':'contests'};o=[]
    for l in [l for l in L if crate in l][:15]:
        m=re.findall(r'::([a-z_]+)(?:(?:::)?<[\w:]*>)?(?:::\{closure#(\d+)\}>)?(?:\s|$)',l); k=''.join(m[-1]) if m else l.strip()[-20:]
        if k=='look_up' and 'plan' in l: k='dirlook'
        o.append('%s %.1f'%(N.get(k,k),100*int(l.split()[1])/old))
    print(crate[:3],'%.1f:'%(100*sum(int(l.split()[1]) for l in L if crate in l)/old),', '.join(o))
