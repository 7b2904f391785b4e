import sys,re
L=[l for l in sys.stdin if l.strip() and l[0]!='#']
old=sum(int(l.split()[1]) for l in L if re.search(r'\bold::(search|sheet::label::(Ver|Gro))',l))
N={'step1':'plan','step2':'walk','step3':'terms','step4':'collect','step5':'heads','step6':'flat','step7':'find','step8':'contest','step9':'rank','next_round0':'choose','next_round1':'refind','start0':'load'}
o=[]
for l in [l for l in L if re.search(r'spectramesh_index::search',l)][:22]:
    m=re.findall(r'::([a-z_]+)(?:(?:::)?<[\w:]*>)?(?:::\{closure#(\d+)\}>)?(?:\s|$)',l); k=''.join(m[-1]) if m else l[-30:]
    o.append('%s %.1f'%(N.get(k,k),100*int(l.split()[1])/old))
print(', '.join(o))
