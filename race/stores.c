// What do the kernel's kinds of stores cost, in tenths of a nanosecond? gcc -O2 -march=native stores.c
#include <x86intrin.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e9+t.tv_nsec;}
enum{N=1024};_Alignas(64) char m[1<<17];uint16_t at[N],few[N],val[N];uint32_t up[N],v32[N];_Alignas(64) uint32_t o1[N],o2[N];uint64_t o3[N];
double sum[40];const char*name[40];
#define T(title,...) {double t=now();for(int r=0;r<50;r++){_Pragma("GCC unroll 8") for(long i=0;i<N;i++){__VA_ARGS__;asm volatile("":::"memory");}}sum[k]+=now()-t;name[k++]=title;}
int main(){int k;for(int i=0,c=0;i<N;i++){at[i]=rand()%450+1024*(i%2?1:rand()%4*2);few[i]=rand()%22*17;up[i]=c=i%184?c+rand()%13:0;}
 __m256i y=_mm256_set1_epi32(rand());
 for(int round=0;round<300;round++){k=0;
 T("add16",((uint16_t*)m)[at[i]]+=val[i]) T("add32",((uint32_t*)m)[at[i]]+=val[i]) T("add8",m[at[i]]+=val[i]) T("store16",((uint16_t*)m)[at[i]]=val[i])
 T("add256",__m256i*p=(__m256i*)m+2*few[i];*p=_mm256_adds_epu16(*p,y))
 T("look",o1[i]=((uint32_t*)m)[few[i]])
 T("link",uint32_t*p=(uint32_t*)m+2*few[i];o1[i]=p[0];o2[i]=p[1];p[1]=i)
 T("link64",uint64_t*p=(uint64_t*)m+few[i];o3[i]=*p;*p=(uint32_t)*p|i<<32)
 T("256aligned",_mm256_storeu_si256((void*)(m+4*(up[i]&~7)),y)) T("256",_mm256_storeu_si256((void*)(m+4*up[i]),y)) T("128",_mm_storeu_si128((void*)(m+up[i]),_mm256_castsi256_si128(y)))
 T("permd",__m256i x;asm volatile("vpermd %1,%1,%0":"=x"(x):"x"(y))) T("blendv",__m256i x;asm volatile("vblendvps %1,%1,%1,%0":"=x"(x):"x"(y))) T("pmovzx",__m256i x;asm volatile("vpmovzxbd %1,%0":"=x"(x):"m"(o3[i])))
 T("bcastw",__m256i x;asm volatile("vpbroadcastw %1,%0":"=x"(x):"m"(at[i])))
 T("gather8",__m256i x=_mm256_i32gather_epi32((int*)m,_mm256_loadu_si256((void*)(up+(i&~7))),4);asm volatile(""::"x"(x)))
#ifdef __AVX512F__
 __m512i z=_mm512_set1_epi32(round);
 T("512aligned",_mm512_storeu_si512(m+4*(up[i]&~15),z)) T("512",_mm512_storeu_si512(m+4*up[i],z)) T("512twice",_mm512_storeu_si512(m+4*up[i],z);_mm512_storeu_si512(m+9000+4*up[i],z)) T("512masked",_mm512_mask_storeu_epi32(m+4*up[i],63,z))
 T("512load",__m512i x=_mm512_loadu_si512(m+4*up[i]);asm volatile(""::"v"(x)))
 T("compress",__m512i x=_mm512_mask_compress_epi32(z,at[i],z);asm volatile(""::"v"(x)))
 T("gather16",__m512i x=_mm512_i32gather_epi32(_mm512_loadu_si512(up+(i&~15)),m,4);asm volatile(""::"v"(x)))
#endif
 }
 for(int i=0;i<k;i++)printf("%s %.1f; ",name[i],sum[i]/300/5/N);puts("");}
